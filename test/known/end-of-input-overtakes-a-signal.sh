#!/bin/bash
# One signal ends both `stet exec -i` and the program that feeds it. The command can get the end of its input first, and take a part for the whole.
# It is a race, so this tries until it shows.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
stet run --name a --interval 0 -- sleep infinity >/dev/null || broken run
for ((try = 1; try <= 200 && SECONDS < 100; try++)); do
  : >"$WORK/out"
  # shellcheck disable=SC2016 # The inner shell expands it.
  setsid bash -c 'trap : TERM; sleep 60 | "$0" exec -i a -- sh -c "echo ready; cat && echo committed"' "$STET" >>"$WORK/out" 2>&1 &
  pipeline=$!
  within 30 grep -q ready "$WORK/out"
  began=$?
  kill -TERM -- "-$pipeline"
  wait "$pipeline"
  ((began == 0)) || broken "exec: $(tail -1 "$WORK/out")"
  grep -q committed "$WORK/out" && wrong "in try $try the command saw the end of its input before the signal"
done
right "the signal came first in $((try - 1)) tries"
