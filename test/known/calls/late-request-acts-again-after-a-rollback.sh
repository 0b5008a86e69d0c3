#!/bin/bash
# Promise (beyond lead): a rollback runs exactly the generation asked for; calls with one request id take effect once.
# Trigger: a controller that does not lead is cut off from the workers as it passes on a removal of a file, and with HANG=1 (the default) hangs.
# The caller repeats the call at another, gets its answer, and then rolls back to have the file again. After the heal, TCP delivers the first try.
# Seen: the file is removed again, though no call is open. All of Stet's headers are sent.
# Cause: the rollback forgets the request id (node/command/past.go), and the worker does not tie a request to an epoch. CONTROL=1: no first try.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
source "$(dirname "$0")/api.inc"
stet run --name a --memory 64MiB --disk 64MiB -- sh -c 'touch warm data; exec sleep infinity' >/dev/null && within 9 stet exec a -- test -e data && stet checkpoint a --label good >/dev/null || broken run
id=$(field a id)
remove() { api $1 ../stet.v1.FileService/RemoveFile "{\"name\": \"a\", \"path\": \"$2\", \"requestId\": \"r-$2\", \"durable\": true}" -H "Stet-Actor: $id" -H "Stet-Attempt: $3" -H "Stet-Waited: $4" -f "${@:5}" >/dev/null; }
remove $other warm 1 0 || broken "no removal"
stet fault isolate $other --from worker --direction out >/dev/null
began=$SECONDS
[[ ${CONTROL:-} ]] || remove $other data 1 0 -m 2 2>/dev/null &
sleep 1; ((${HANG:-1})) && stet fault hang $other >/dev/null
wait
remove $leader data 2 2000 && stet rollback a good >/dev/null && stet exec a -- test -e data || broken "no rollback"
stet fault heal $other >/dev/null
sleep $((SECONDS - began + 4))  # TCP doubles its waits.
stet fault resume $other >/dev/null 2>&1
files=$(stet exec a -- ls) || broken ls
[[ $files == *data* ]] && right "the file has stayed"
wrong "the rollback brought the file back, and it is gone again"
