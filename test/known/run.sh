#!/bin/bash
# Runs the tests of the known issues, or only the scripts given, and prints each result.
# It fails unless each shows its bug: one that passes has been fixed or has rotted, and one that cannot run shows nothing.
# With --lenient it fails only if some do not build, or if more than one and more than a tenth are not shown.
# Run it as root, after `make build`.
set -u
shopt -s nullglob
cd "$(dirname "$0")/../.." || exit
export STET_BINARY=${STET_BINARY:-$PWD/bin/stet}
export STET=$STET_BINARY
readonly limit=300
lenient=0
[[ ${1:-} == --lenient ]] && lenient=1 && shift

# shellcheck disable=SC2317 # xargs calls it.
run_script() {
  local log verdict
  log=$(mktemp)
  timeout --kill-after 30 "$2" bash "$1" >"$log" 2>&1 </dev/null
  case $? in
    0) verdict="not shown" ;;
    1) verdict="shown, as expected" ;;
    124 | 137) verdict="no result in $2 s" ;;
    *) verdict="could not run" ;;
  esac
  printf '%s: %s: %s\n' "${1##*/}" "$verdict" "$(tail -1 "$log" | cut -c1-240)"
  rm "$log"
}
export -f run_script

run_go_tests() {
  local packages
  mapfile -t packages < <(find . -name 'known_*_test.go' -printf '%h\n' | sort -u)
  ((${#packages[@]})) || return 0
  # Those that fail are as expected, so a package counts only by how it ends: by a panic, or with no result for some test.
  go test -tags known -count 1 -vet=off -p 2 -timeout "${limit}s" -json -run '^TestKnown' "${packages[@]}" </dev/null | jq -rs '
    (map(select(.Test and (.Test | contains("/") | not))) | group_by([.Package, .Test])[] |
      "\(.[0].Test): " + ({fail: "shown, as expected", pass: "not shown", skip: "could not run"}[map(.Action | select(IN("fail", "pass", "skip")))[0] // ""] // "no result")),
    (.[] | select(.Action == "build-fail") | "\(.ImportPath): could not run: it does not build"),
    (.[] | select(.Action == "output" and (.Output | startswith("panic: "))) | "\(.Package): no result: \(.Output | rtrimstr("\n"))")'
}

run_all() {
  local scripts=("$@")
  if (($# == 0)); then
    run_go_tests
    scripts=(test/known/*/*.sh)
  fi
  for script in "${scripts[@]}"; do printf '%s\0%s\0' "$script" $limit; done |
    xargs -0 -r -n 2 -P $((($(nproc) + 3) / 4)) bash -c 'run_script "$@"' run
}

run_all "$@" | awk -v lenient=$lenient '{ print; fflush() } !/^[^:]*: shown, as expected/ { wrong++ } /: it does not build$/ { unbuilt++ }
  END { print wrong + 0 " of " NR " known issues were not shown"; exit !NR || unbuilt || (lenient ? wrong > 1 && wrong * 10 > NR : wrong > 0) }'
