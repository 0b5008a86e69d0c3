# Outbound rules by host name

An agent's host wants "only the model's API and the registry". `--outbound` took only ranges, answered every DNS query, and could not be changed.

## Where to decide

| Option | For | Against |
|---|---|---|
| Resolve the names at the start | No state | No wildcards. A CDN gives the actor other addresses than it gave the worker. |
| Read SNI or `Host` in a proxy | Tells sites at one address apart | Only TLS and HTTP; needs the bytes before the far end is dialled; direct connections pass no proxy |
| Answer with made-up addresses, and translate | A kept address follows its name | The table must be saved all the same, and programs that check addresses see false ones |
| **Open the addresses that the worker's resolver gives** | Any protocol, in the kernel, and before relays, so egress nodes and durable connections need no change | Other sites at an allowed address are reachable |

Only the last was built. The others were reasoned about.

## Decisions

- **No expiry.** A JVM or nginx can keep an address for ever, and a suspended actor wakes after days. A TTL would break those, and buys little, as the actor can ask again. The bound is a count.
  Plain LRU would let one name with ever new addresses push out the one that a program resolved at its start, so the rank within a name comes first.
  The link's rules come before connection tracking and have no notion of "established", so a trim looks at the actor's sockets.
- **Lookups are part of the generation,** as a space that is read after the cut and so holds all that the memory does. It is written only when it has changed. The head was the other place, but it is rewritten at each commit and a fork of an old generation needs the old lookups.
- **Actors without rules are recorded too.** The usual order is to install packages, and then narrow the rules or fork a template with narrower ones. Otherwise the update would reset the very connection that it allows.
  That costs an actor that has used DNS one more small read at a restore, beside those of its logs. It was not measured.
- **A restarted worker served DNS before it knew its actors.** Found by reading `Open`. The kernel's rules outlive a worker, but the resolver's do not. A link's group says that it is restricted, so its queries now wait until its rules are known. Those are applied when the instance is found, which needs no store.
- **A query is rebuilt from its question,** since its other sections can carry names. `a\.example.org` is one label under `org`, and ends in `.example.org` as text, so names with escapes match nothing.
  Port 53 stays closed at opened addresses, as a server there may resolve any name.
- **A narrowing resets sockets before the new rules, and again after.** The rules would reject the reset itself, and leave the far end waiting.
- **A restored connection passes no link.** I had assumed that the link's rules would stop it. But its far end is a socket of the worker's inside the actor's namespace, so one that an update forbade *during* a failover went on talking.
  `TestRestoredConnectionsAreCountedAndHeldToTheRules` showed that. Each new instance with rules now has its sockets checked before it runs, which costs a walk of the host's TCP table.
- The release before drops `hosts` from a spec, and would then answer every name if a range is left. So names wait for the cluster's version 5.

## Tests

`node/network/guard_test.go` has a name server that notes all that it is sent. `TestAddressesOfAllowedHostsFollowTheActor` connects without a new lookup after a worker's restart, a drain, a death, a suspension and a fork, through an egress node, with and without durable connections.
No real CDN or resolver was used.

## Attempt to break it, by a model that had not written it

Nothing broke, in one run. The rules held as soon as each of 24 updates returned, which began 0 to 280 ms into a move, and after the move. They also held for 4 during a worker's restart, and one during a suspension.
A rollback and a restart brought back no wider rules. An import kept its rules and its lookups. That a name opens no private address was only read.
