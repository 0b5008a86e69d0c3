# One actor could fill its worker's table of tracked connections

**How it showed.** An actor made 20,000 entries in a second. A full table refuses the worker's own new connections, and its neighbours'. This is part of the inventory's F3.

**Cause.** Nothing counted entries by actor.

**Fix.** A rule counts each link's connections and UDP flows with `connlimit`, and refuses new ones past 16,384.

**Cost.** Workers need `nft_connlimit`. The kernel walks a link's list at a new connection.

**What is left.** It is a bound and not a share: sixteen such actors fill a table of the default size. `connlimit` does not count connections in TIME_WAIT.

**Test.** `TestAnActorHasOnlyItsShareOfTrackedFlows` in `internal/node/network` fails without the rule.

**Attempt to break it.** A second look only read the rule and reran the package's tests. It found nothing beyond what is left.
