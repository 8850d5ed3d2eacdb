#!/usr/bin/env bash
# Installs both packages in an empty folder outside the checkout, as their users would, with their tests beside them.
# PYTHON names an interpreter that has grpcio, protobuf and setuptools.
set -euo pipefail
dir=$(realpath "$1")
cd "$(dirname "$0")"
npm() { command npm --no-audit --no-fund --prefer-offline --loglevel=error "$@"; }
mkdir "$dir"/{clone,linked,node}
tar -c --exclude-from <(tr -d / <.gitignore) typescript python | tar -x -C "$dir/clone"

(cd "$dir/linked" && echo '{}' >package.json && npm install ../clone/typescript &&
	node --input-type=module -e 'import { Client } from "seamkv"; new Client({ endpoints: ["db1:7400"], insecure: true }).close()')
(cd "$dir/node" && echo '{}' >package.json && npm install "./$(npm pack ../clone/typescript | tail -1)" &&
	../clone/typescript/node_modules/.bin/tsc --noCheck --module node16 --target es2023 --rootDir ../clone/typescript/test --outDir . ../clone/typescript/test/*.ts)

"${PYTHON:-/usr/bin/python3}" -m venv --system-site-packages --without-pip "$dir/venv"
"$dir/venv/bin/python" -m pip install --quiet --no-index --no-build-isolation "$dir/clone/python"
mv "$dir/clone/python/tests" "$dir/python"
rm -r "$dir"/{clone,linked}
