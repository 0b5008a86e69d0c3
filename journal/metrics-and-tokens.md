# Metrics behind the node's own TLS; a token is the bundle, sealed

## Metrics

Metrics name users' actors, and every endpoint needs credentials. A scraper should not hold an admin's.

| Option | Verdict |
|---|---|
| A plain port on each node | No credentials. Only reasoned about. |
| Everything through the controllers | Blind exactly when they are down. Only reasoned about. |
| `/metrics` on each node's existing mutual TLS port, with a new role | Built. The leader also relays it, since a local cluster's workers have no port on the host. |

The gateway had only a public port, so it gained a private one. Admitting a new role to the store's peer port showed that its admin calls
had relied on the handshake alone; they now check the role, and a test tries every role against every call of controllers and workers.

## Tokens

At first a token was the bundle, compressed, and so held the store's keys and a certificate for ten years. Tokens end up in cloud-init data and shell histories.

| Option | Verdict |
|---|---|
| A date in the token, which the node checks | Reasoned only. Whoever finds the token can unpack it and ignore the date. |
| A short token that a controller exchanges for a certificate | Reasoned only. It puts the authority's key on the controllers. |
| The bundle encrypted, beside a short-lived certificate that gets its key from a controller | Built. The key is derived from the store's secret and that certificate, so `issue` stays offline and controllers keep no list. |

The price is a long token, a controller that must be up at a node's first start, and a token that can be used more than once until it expires.
The bundle inside still cannot be revoked.

## What bad input found

| Input | Before | Now |
|---|---|---|
| A fork bomb, with the worker limited to 20,000 open files | Its cut used them all, and a neighbour's checkpoints failed with `EMFILE`. | The cut is refused by name before the stop. |
| A name that is not UTF-8 | The client took its own encoding error for a network fault and retried for 30 s; `exec -w` hung. | Refused at once. |
| Output faster than `logs` reads | Overwritten output was skipped silently. | A mark says how much. |
| A store that is slow at first | The probe's timed-out write landed, and its retry failed. That is retried, but by the same reasoning a late first write could have made a sound store look unconditional. | The first write is conditional. |
