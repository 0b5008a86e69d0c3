# A drain with a deadline

## Problem

A worker drained itself only if `systemctl` said that the host was stopping. In a container SIGTERM meant a restart: the worker ended at once, the runtime killed the actors, and they were rolled back.
The drain also had no deadline. It moves eight actors at a time and fetches each whole, about 110 GB for a reference worker, so a notice of 30 s would have ended in failovers.

## Design

| Step | Why |
|---|---|
| Save every actor, for a sixth of the time and at most 5 s | The deadline may be wrong. Docker's is 10 s unless it is told otherwise |
| Moves, until two thirds of the time | Only a move keeps connections |
| Call off the moves under way, and save the rest for nobody | That costs one small cut for each, whatever its size, and needs no leader |
| Past the deadline, keep trying | To exit would only make the loss certain |

Calling off matters because an actor's orders are carried out in turn. Without it, the eight that were moving waited for their targets until the host died.

The worker needs no further right: it says `leaving` in its renewals, as at a shutdown.

## Choices

- **A signal, not a poll.** Each cloud has its own way to give notice, and handlers for all of them exist. SIGUSR1 leaves the process up and empty, since systemd would restart one that ended, and that one would take actors again.
- **`on-stop` stays `restart`** outside the image: an upgrade in place should move nothing.
- **Not built: a reserve from the measured first save.** One actor that cannot be saved would then take the time for moves from all its neighbours.
- **Two paths on the health port.** A liveness probe on `/healthz` would restart every worker when the store is away.

## Attempt to break it, by a model that had not written it

Notices went to two of three workers, to all three, with the store down for 35 s, with no controller, and to a worker that was cut off from the store. In the last two the host was wiped at the deadline.
Every actor ran again, and `inspect` showed no loss. Hot actors were not tried.

## Crowds

`test/e2e/storm_test.go` has actors that tell an outside service their epoch and turn twenty times a second; 4% change 30 MiB a second and are ahead of the store. `-crowd` sets their number.
Each figure is one run with the whole cluster on four shared cores. None found a fault.

| Story | Outcome |
|---|---|
| A worker with 80 is cut off from the controllers and the store, but not from the outside or its followers; the store comes back first | None was heard after its replacement, and none has a stale commit. All were replaced in 19 s |
| Two workers with 25 each get notice at once, and one is left | No turn was lost, and the last ran again after 33 s. Nor was any in a second run, in which both hosts died 30 s after the notice |
| A notice while the store is down for longer than the time for moves | The actors run on, and are handed over within a second of its return. A store that stays down past the host's end costs the unsaved work |
| A zone is paused for 0.7, 1.5, 4 and 1 s | Never two instances. It has one worker, so the quick path of a large zone was not taken |
