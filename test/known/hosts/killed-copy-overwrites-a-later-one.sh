#!/bin/bash
# A copy whose command line is killed goes on renaming, over a later copy. The actor's own mv holds the first one back.
source "$(dirname "$0")/../lib.sh"

up --port 0 --workers 1
stet run --name a -e PATH=/app/bin:/usr/bin:/bin -- sleep 600 >/dev/null || broken "no actor"
stet exec -i a -- sh -ec 'mkdir bin; cat >bin/mv; chmod +x bin/mv' <<'MOVE' || broken "no mv"
#!/bin/sh
mkdir /app/stalled 2>/dev/null || exec /bin/mv "$@"
until [ -e /app/go ]; do sleep 0.05; done
/bin/mv "$@" && touch /app/moved
MOVE
echo earlier >"$WORK/earlier"
echo later >"$WORK/later"
"$STET" cp "$WORK/earlier" a:f &
copy=$!
within 60 stet exec a -- test -e stalled || broken "the first copy did not begin"
if [[ ${CONTROL:-} ]]; then stet exec a -- touch go; else kill -KILL $copy; fi
wait $copy 2>/dev/null
timeout 60 "$STET" cp "$WORK/later" a:f || broken "no later copy"
stet exec a -- touch go
within 60 stet exec a -- test -e moved
[[ $(stet exec a -- cat f) == later ]] || wrong "the killed copy has replaced the later one"
right "the later copy stands"
