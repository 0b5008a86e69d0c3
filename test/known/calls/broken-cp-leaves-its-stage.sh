#!/bin/bash
# Promise: a copy that breaks off leaves the destination as it was.
# Trigger: `stet cp` into an actor is killed midway, and the actor is restarted within the next minute. CONTROL=1: it waits 75 s instead of the restart.
# Seen: half-copied files stay in hidden directories of the destination, for a minute in any case, and after the restart for good.
# Cause: only a trap of the delivery script (cli/cp_in.go) removes the stages, and a restart or the program's exit ends it without a signal.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
stet run --name a -- sh -c 'mkdir -p tree; exec sleep infinity' >/dev/null || broken run
mkdir "$WORK/tree"; head -c 30M /dev/urandom >"$WORK/tree/big"
stet fault slow worker-1 >/dev/null
"$STET" cp "$WORK/tree" a:. & copy=$!
staged() { [[ $(stet exec a -- find tree -name big -size +1k) ]]; }
within 60 staged && kill -9 $copy || broken "the copy was not caught"
stet fault heal worker-1 >/dev/null
if [[ ${CONTROL:-} ]]; then sleep 75; else stet restart a >/dev/null || broken restart; fi
left=$(stet exec a -- find tree -type f -printf '%p (%s bytes) ') || broken find
[[ $left == 'tree/big (31457280 bytes) ' ]] && broken "the copy was whole"
[[ $left ]] && wrong "the destination has $left"
right "the destination is as it was"
