#!/usr/bin/env bash
# Builds an archive of seam for each OS/ARCH that is named, and their checksums, in dist/.
set -euo pipefail
cd "$(dirname "$0")/.."

if ! commit=$(git describe --always --dirty --abbrev=8 --exclude '*'); then
	echo "a release is named after its tag or commit, so build it in a git clone" >&2
	exit 1
fi
number=$(sed -n 's/^const Release = "\(.*\)"$/\1/p' internal/base/version/version.go)
version=$(git describe --tags --match 'v[0-9]*' --exact-match --dirty 2>/dev/null || echo "$number-$commit")
rm -rf dist
for platform in "$@"; do
	name=seam-$version-${platform/\//-}
	mkdir -p "dist/$name"
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
		-ldflags "-X github.com/seamkv/seam/internal/cli.release=$version" -o "dist/$name/seam" ./cmd/seam
	git ls-files LICENSE README.md CHANGELOG.md docs deploy examples clients/python clients/typescript 'api/apipb/*.proto' 'api/apipb/*.json' ':!*.go' ':!*/go.*' | tar -cf - -T - | tar -xf - -C "dist/$name"
	tar -czf "dist/$name.tar.gz" -C dist "$name"
	rm -r "dist/$name"
done
cd dist
$(command -v sha256sum || echo shasum -a 256) -- *.tar.gz | tee SHA256SUMS
