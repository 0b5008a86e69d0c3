# The gateway asks before it sends

## The problem

The gateway must hold new requests through a blackout, and must never replay one. Kept-alive tunnels set those against each other: a tunnel to a
dead host looks idle, and a request written to it can be neither answered nor sent again.

## Options

| Option | Result |
|---|---|
| Keep tunnels alive and just write | Measured by switching the probe off. With four clients in closed loops, 20 moves left 85 requests in doubt, and a request sent after a host's isolation failed. |
| A new tunnel for each request | Reasoned only. Each pays a TLS handshake and uses up a port inside the actor. |
| Ask the worker first, unless it answered in the last 10 ms | Kept. The same moves left none in doubt, and that request was held and answered. A busy actor pays one round trip in 10 ms. |

The probe also lets a move go quiet: the worker refuses probes, waits up to 250 ms until every tunnel's last bytes came from the actor, and then takes the last cut.

Go's HTTP transport repeats a GET by itself when a kept-alive connection breaks; without our guard, a test saw the actor get one twice.
The transport calls its proxy function before each try, so the guard sits there.

The runs used fake actors (`internal/clustertest`) on a shared machine.
