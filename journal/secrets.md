# Secrets that stay outside actors

**Problem.** A trial as a host of coding agents found a key from `--env` in an export in plain text, and in a fork's `/proc`. It could not be changed. A proxy of the user's own needed another URL for each tool, and could not tell an actor from its fork.

Each choice below was weighed on paper, and only the chosen option was built. The proxy itself has since been [replaced](faithful-proxy.md).

## Where TLS ends

| Option | Verdict |
|---|---|
| On the worker | The session's keys would have to move with the actor, and would die with its host. Every worker would see values. |
| On the egress node, as a new kind of far end | Verdicts, retention, the check of sites and the retiring of a node all read a TCP socket's counters, and would each need a second form. |
| **On the egress node, behind a loopback pair** | The relay sees an ordinary far socket, and changed in ten lines. It costs two sockets and two copies. `unsent` now sees only as far as that pair. |

The server's handshake comes first, and the actor is given the protocol that it chose. So 128 streams of HTTP/2 never become 128 connections, and an upgrade finds HTTP/1.1 at both ends. Sessions share no connection, so no actor's request is compressed beside another's.

## Which connections

Sending all of an actor's connections through the pair would have weakened `unsent`, and slowed its package downloads. The worker already records which addresses each name has given, so it marks only those. The mark decides nothing about safety: the name in the ClientHello chooses the rule, `Host` must equal it, and the server's certificate must have it.
A marked connection may be ssh to `github.com`, or another site of a CDN. So the node keeps what it has read, and passes all on if the server speaks first or the name has no rule.
The mark is a path of its own and not a header, so that an egress node of version 6 refuses it instead of connecting without the header.

## How the node learns of values

| Option | Verdict |
|---|---|
| The worker sends the rules with each connection | An open connection would keep old rules, and a stolen worker could name any tenant's secrets. |
| Ask the leader if the answer is 2 s old | 150,000 actors with a request every 10 s are 15,000 calls a second. |
| **Ask once, and hold one long poll for changes** | No load at rest, and a change arrives within 2 ms. |

Without a leader, a node cannot tell an outage of the controllers from its own partition. To stop at once would make every model call depend on the controllers, against promise 8. To go on for ever would leave a removal without a bound. It goes on for 15 minutes, and never with a grant that it knows to have changed.

## Trust

| Option | Verdict |
|---|---|
| A bundle under `/run/stet`, named by variables | A shell that runs at `update --inject` would get certificate errors from its next `git`, as would `sudo` and `env -i`. The bundle would hide authorities that `apt` adds later. |
| A mount over the system's bundle | The engine would have to save it, and `update-ca-certificates` would fail. |
| **Append to the system's bundle, and leave a source for its tools** | Variables are needed only for libraries with a list of their own. |

The worker writes as the actor's root, and only to a regular file on its volume. A link from the bundle to `/proc/sys` would otherwise be written with the host's effective id.
A restore does not wait for that write, so a failover reads no further file. A command does wait.

## E2B's secrets have no hosts

Refusing them would break every such program, and leaving them unbound would let any later rule send them anywhere. They take hosts from their metadata, or else from the first rules that name them.
E2B's users also write keys into rules as plain text. So rules are encrypted in heads and in etcd, and left out of exports.

## What was run

All on local clusters, on three cores of a machine at a load of 80 to 170, once each.

- **Claude Code** cloned, committed and pushed, against a mock model and `git http-backend`, which both refused requests without the key. Its worker was drained during one streamed reply, and killed during the next, after a checkpoint. The model had each of four turns once. Its export of 204 MB had the placeholder from its environment twice, and the key nowhere.
- Go, curl and Node in HTTP/2, Python in HTTP/1.1 and a WebSocket of `ws` each kept one silent stream through a worker's restart, a drain and a death after a checkpoint, without durable connections.
- With all controllers dead for 6 s, a loop of new connections had no failure. Secrets outlasted a change of the cluster's key.
- Each stage of an upgrade from version 6 refused rules by name, until the egress node too was new.
- **E2B's tests** of `Secret` in the npm package 2.70 are written against a mock. With that taken out, 20 of 22 pass. Both others need `randomizedPlaceholder`, which is refused. Its one live test of rules needs a public server, and was not run. Nor was the Python package, which could not be installed.
- No real service, gRPC, Red Hat image or Java was tried.

Medians of 15 calls, in ms:

| | Set | List | Remove | Update the rules | Create, without and with a rule |
|---|---|---|---|---|---|
| Command line | 36 | 35 | 48 | 47 | 189, 193 |
| Go | 7 | 3 | 9 | 35 | 177, 177 |
| Python | 4 | 2 | 5 | 34 | 109, 123 |
| TypeScript | 6 | 3 | 5 | 27 | 140, 135 |
| E2B's npm package | 14 | 5 | 7 | 28 | 205, 231 |

## What a rule costs

A Go client and server spoke HTTP/2 on one local cluster, which had three cores of a machine at a load of about 100. Each cell is the range of three runs, of 200 requests or of 200 MB.

| | To a host without a rule | With one |
|---|---|---|
| A request on a new connection, p50 | 8 to 9 ms | 12 to 14 ms |
| On an open one, p50 | 0.6 ms | 0.8 to 0.9 ms |
| A download | 72 to 88 MB/s | 72 to 75 MB/s |

In 50 changes of a secret under a steady caller, the server had the new value at most 2 ms after `set` had returned. One reply in HTTP/2 carries at most 512 KiB in each round trip to its server.

## Mistakes

- A request was charged 256 KiB, while a stalled one could hold 2 MiB in HTTP/2's windows. The windows are now 512 and 256 KiB, and a request beyond its actor's share is refused and does not wait.
- `CloseIdleConnections` leaves a connection whose last stream is still being closed. Each is now closed with its session.

## Attempt to break it, by a model that had not written it

As two tenants on a cluster, it got no value out. It tried a server that echoes the value in a malformed status line and in `Upgrade`; `trace` in lower case; absolute targets, user names and other hosts in both protocols; TLS to port 80; `Connection: Authorization`; another tenant's rule, removal and fork; and a kept address after a death, a resumption and a fork. Uploads of 100 MB, and 2,000 requests 200 at a time, arrived right.

By reading, it found that a node without a leader lent its last grant to any worker. It now serves only the worker that was found to have the actor. `curl --http1.0` offers only that protocol, and so gets no header.
