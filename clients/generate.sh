#!/usr/bin/env bash
# Writes both packages' message classes from the API's schema, under a folder (this one by default).
set -euo pipefail
cd "$(dirname "$0")"
out=${1:-.}
schema=$(mktemp -d)
trap 'rm -rf "$schema"' EXIT
mkdir -p "$schema/seamkv" "$out/typescript/src" "$out/python"

# The messages get a package of their own, so that a program may also load its own stubs of api.proto.
cat ../api/apipb/api.proto envelope.proto.in |
	sed -e '/^ *\/\//d' -e '/^option go_package/d' -e '/^service /,/^}/d' -e 's/^package .*/package seamkv;/' >"$schema/seamkv/_wire.proto"
cp "$schema/seamkv/_wire.proto" "$schema/wire.proto"

protoc -I "$schema" --python_out="$out/python" --pyi_out="$out/python" seamkv/_wire.proto
protoc -I "$schema" --plugin=typescript/node_modules/.bin/protoc-gen-es --es_out="$out/typescript/src" --es_opt=target=ts wire.proto
