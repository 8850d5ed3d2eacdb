#!/usr/bin/env bash
# Lints all the repository's TypeScript and Python, type-checks the packages, and compares their generated code with the schema.
set -euo pipefail
cd "$(dirname "$0")/.."
tools=clients/typescript/node_modules/.bin
biome() { $tools/biome "$1" --colors=off --config-path clients/typescript --error-on-warnings "${@:2}"; }
files() { find "$1" -regextype egrep -regex '.*/(\.[a-z].*|bin|build|dist|node_modules|.*wire_pb.*)' -prune -o -regex ".*\.($2)" -print; }

biome lint $(files . 'ts|mjs')
biome ci --linter-enabled=false $(files clients ts)
$tools/tsc --project clients/typescript --noEmit
/usr/bin/python3 -m flake8 --max-line-length 160 --extend-ignore E203 $(files . py)
/usr/bin/python3 -m black --quiet --check --diff $(files clients py)
(cd clients/python && /usr/bin/python3 -m mypy)

generated=$(mktemp -d)
trap 'rm -rf "$generated"' EXIT
clients/generate.sh "$generated"
for file in $(find "$generated" -type f); do
	cmp "$file" "clients/${file#"$generated"/}" || { echo "run make generate-clients" && exit 1; }
done
