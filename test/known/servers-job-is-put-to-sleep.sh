#!/bin/bash
# A job on the event loop of a process that also listens is taken for a server's tick.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

sleeps() { [[ $(field a state) == suspended ]]; }
# shellcheck disable=SC2317 # within calls it.
ended() { [[ $(field a state) == exited ]]; }

up --port 0 --workers 1
stet run --name a --idle-after 1s -- python3 -c '
import asyncio, socket
listener = socket.create_server(("127.0.0.1", 0)); asyncio.run(asyncio.sleep(25))' >/dev/null || broken "run"
within 45 ended && right "the job has ended"
sleeps || broken "it is $(field a state)"
wrong "it sleeps in the middle of its job"
