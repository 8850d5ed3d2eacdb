#!/usr/bin/env bash
# Cuts the Go client's own module from the release that is checked out, and tags it. See journal/decisions/client-module.md.
#
# The cut is a commit on no branch, with only the packages that the client and the API import, each at its usual
# path. A module is one folder, so they make three, which require each other at the release's version.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$(go list -m)
modules=(client api internal)

if ! version=$(git describe --tags --match 'v[0-9]*' --exact-match) || [ -n "$(git status --porcelain)" ]; then
	echo "check out a tag such as v1.2.3, with no changes or new files" >&2
	exit 1
fi
cut=$(mktemp -d)
trap 'rm -rf "$cut" "$cut.index"' EXIT

packages=($(go list -deps ./client ./api/... | sed -n "s|^$root/||p"))
git ls-files LICENSE $(printf ':(glob)%s/* ' "${packages[@]}") ':!*_test.go' | tar -cf - -T - | tar -xf - -C "$cut"
for module in "${modules[@]}"; do
	{
		printf 'module %s\n\ngo %s\n\nrequire (\n' "$root/$module" "$(go list -m -f '{{.GoVersion}}')"
		go list -deps -f '{{with .Module}}{{if .Main}}{{$.ImportPath}}{{else}}{{.}}{{end}}{{end}}' $(printf './%s\n' "${packages[@]}" | grep "^./$module") |
			sed -E "s|^($root/[^/]+).*|\1 $version|" | grep -v "^$root/$module " | LC_ALL=C sort -u | sed $'s/^/\t/'
		echo ')'
	} >"$cut/$module/go.mod"
done

export GIT_INDEX_FILE=$cut.index
git --work-tree "$cut" add --all
commit=$(git commit-tree -p HEAD -m "The Go client of $version" "$(git write-tree)")
for module in "${modules[@]}"; do
	git tag "$module/$version" "$commit"
done
echo "To publish it: git push origin $version" "${modules[@]/%//$version}"
