#!/bin/bash
# Promise: a fork or rollback runs the generation asked for, and the state that a rollback has left can be run again.
# Trigger: restart with a new script, roll back to before it, let the first program exit, and roll back again. CONTROL=1: no restart.
# Cause: a generation without processes starts Head.Spec.Args, and heads.Rollback never takes those back to the target's.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
stet run --name a -- sh -c 'until rm end 2>/dev/null; do sleep .1; done' >/dev/null && stet checkpoint a --label l >/dev/null || broken run
[[ ${CONTROL:-} ]] || { stet exec a -- sh -c 'printf "#!/bin/sh\nsleep inf" >two; chmod +x two' && stet restart a -- ./two >/dev/null; } || broken restart
exited() { [[ $(field a state) == exited ]]; }
stet rollback a l >/dev/null; stet exec a -- touch end; within 20 exited && stet rollback a l >/dev/null || broken rollback
said=$(timeout 30 "$STET" fork a b --generation $(($(field a restored_from) - 1)) 2>&1) || wrong "$said"
right "$said"
