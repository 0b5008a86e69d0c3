#!/bin/bash
# Runs the linter and type checker of each language in the repository.
set -euo pipefail
cd "$(dirname "$0")/.."

go vet ./...
go run github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v2.15.0 run --allow-parallel-runners ./...
shellcheck .ci/run scripts/*.sh workloads/shell/*.sh
gcc -Wall -Wextra -Werror -fsyntax-only workloads/c/*.c
for script in workloads/shell/*.pl; do perl -c "$script"; done
pyflakes3 workloads/python
/usr/bin/mypy --strict --cache-dir /dev/null workloads/python

tools=$(mktemp -d)
trap 'rm -rf "$tools"' EXIT
javac -Xlint:all -Werror -d "$tools" workloads/java/*.java
npm install --silent --prefix "$tools" typescript@5.9 @types/node@20 oxlint@1.14
"$tools/node_modules/.bin/oxlint" --deny-warnings workloads/node
"$tools/node_modules/.bin/tsc" --strict --allowJs --checkJs --noEmit --target es2022 --module node16 \
  --typeRoots "$tools/node_modules/@types" workloads/node/*.js
