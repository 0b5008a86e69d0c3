#!/bin/bash
# Runs the linter and type checker of each language in the repository.
set -euo pipefail
shopt -s globstar failglob
cd "$(dirname "$0")/.."

go vet -tags known ./...
for system in darwin linux; do GOOS=$system GOARCH=arm64 go build -o /dev/null ./cmd/stet; done
for program in internal/**/testdata/**/*.go; do go vet "$program"; done
go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0 run --allow-parallel-runners ./...

shellcheck --external-sources --source-path test/fidelity/programs/testdata:SCRIPTDIR .ci/run deploy/debian/postinst deploy/image/entrypoint {scripts,test,examples,sdk/testdata}/**/*.sh
for script in test/workloads/**/*.pl; do perl -c "$script"; done

gcc -Wall -Wextra -Werror -fsyntax-only test/workloads/**/*.c
gcc -Wall -Werror -fsyntax-only {test/check,internal/host/sandbox}/**/*.c
# These are compiled as enginetest.CompileC does it.
gcc -Wall -Werror -Wno-return-type -fsyntax-only -include internal/engine/enginetest/testdata/prelude.h {test/fidelity,internal/engine}/**/*.c

pyflakes3 {test/workloads,test/turn,test/kubernetes,test/fidelity,test/e2e,internal,examples,sdk/python,sdk/testdata}/**/*.py
/usr/bin/mypy --strict --cache-dir /dev/null sdk/python/{stet,backend.py} {examples,sdk/testdata}/**/*.py
/usr/bin/mypy --strict --cache-dir /dev/null test/workloads/**/*.py test/e2e/testdata/*.py test/{kubernetes,turn}/*.py
/usr/bin/mypy --check-untyped-defs --no-site-packages --cache-dir /dev/null {test/fidelity,internal}/**/*.py

tools=$(mktemp -d)
trap 'rm -rf "$tools"' EXIT
javac -Xlint:all -Werror -d "$tools" {test/workloads,test/fidelity,internal}/**/*.java
cp scripts/lint/{package.json,package-lock.json,eslint.config.mjs} "$tools"
npm ci --silent --no-audit --prefer-offline --prefix "$tools"
"$tools/node_modules/.bin/oxlint" --deny-warnings {test/workloads,internal}/**/*.js test/fidelity/**/*.mjs
typecheck() {
  "$tools/node_modules/.bin/tsc" --allowJs --checkJs --noEmit --target es2022 --module node16 \
    --typeRoots "$tools/node_modules/@types" "$@"
}
typecheck --strict test/workloads/**/*.js
typecheck test/fidelity/**/*.mjs internal/**/*.js

# The TypeScript is checked in a copy, beside the tools and with the package standing in for its installation.
cp -r sdk/typescript/src {sdk/testdata,examples/agent}/*.mts scripts/lint/tsconfig.json "$tools"
cp sdk/typescript/tsconfig.json "$tools/base.json"
(cd "$tools" && node_modules/.bin/tsc && node_modules/.bin/eslint --max-warnings 0 src ./*.mts)
