#!/bin/bash
# Runs the tests of the known issues, or only the scripts given, and prints each result. It always succeeds.
# Run it as root, after `make build`.
set -u
shopt -s nullglob
cd "$(dirname "$0")/../.." || exit
export STET_BINARY=${STET_BINARY:-$PWD/bin/stet}
export STET=$STET_BINARY
readonly limit=300

# shellcheck disable=SC2317 # xargs calls it.
run_script() {
  local log verdict
  log=$(mktemp)
  timeout --kill-after 30 "$2" bash "$1" >"$log" 2>&1 </dev/null
  case $? in
    0) verdict="not shown this time" ;;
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
  go test -tags known -count 1 -vet=off -p 2 -timeout "${limit}s" -v -run '^TestKnown' "${packages[@]}" 2>&1 </dev/null | sed -nE '
    s/^--- FAIL: (\S+).*/\1: shown, as expected/p
    s/^--- PASS: (\S+).*/\1: not shown this time/p
    s/^--- SKIP: (\S+).*/\1: could not run/p
    s/^panic: (.*)/no result: \1/p
    s/^FAIL\s+(\S+) \[(.*)\]/\1: could not run: \2/p'
}

scripts=("$@")
if (($# == 0)); then
  run_go_tests
  for script in test/known/*.sh; do
    [[ $script == */lib.sh || $script == */run.sh ]] || scripts+=("$script")
  done
fi
for script in "${scripts[@]}"; do printf '%s\0%s\0' "$script" $limit; done |
  xargs -0 -r -n 2 -P $((($(nproc) + 7) / 8)) bash -c 'run_script "$@"' run
exit 0
