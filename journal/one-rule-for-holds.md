# One rule for letting go of a node

## Problem

[The operator](holding-a-node.md) deleted a hold for three reasons: its worker was empty, it was evicted from a node that seemed to stay, or the worker had no pod. Each rested on two caches that lag apart. A tester found four orders of taint, eviction, cordon and join in which a drain returned with actors on the node.

## The rule

A node is left without a hold only once Stet, asked in that very pass, says that its worker has no actor and no follower's only cut, and can take none (`facts.vacated`). The worker can take none if the operator's own drain has cordoned it, or if nothing will start it again.

Three things follow.

- A hold that is evicted or outdated, on a node that stays, is replaced and never just deleted. A spare runs first. The holds and then the Node are read past the caches, so a drain that marks the node later lists the spare.
- No actor comes to a node that nothing holds. An uncordon waits for a hold that runs, and so does a new worker's first bundle.
- An eviction is itself a departure, unless it belongs to a mark that has been lifted. The ledger tells the two apart. A plain deletion is none.

## Options

| Option | Outcome |
|---|---|
| Read the Node afresh before deleting an evicted hold, and add EKS's taint | Not built. It mends two orders, and leaves the gap between one hold and the next |
| EKS's taint in `drain.taints` | Not built. All old nodes of a group get it together, so all would be cordoned |
| Never delete an evicted hold whose worker has actors, even after an uncordon | Not built. The kubelet deletes it when its grace ends, so a waiting drain returns anyway. Until then its deadline would count for the next drain |
| A finalizer on the hold | Not built. An uninstall would hang, with no operator left to remove it |
| Cordon a worker's name before it has joined | [Added later](bugs/a-cordoned-new-node-stalls-upgrades.md). A drain can return before the operator has seen the node, so the issuer must decide in any case |
| **The rule above** | Kept. 200 seeded orders of marks, drains and upgrades under lagging caches pass, and the earlier operator fails them |

## Wrong guesses

- A hold was taken to hold as soon as it exists. A kubelet lets go at once of a pod that it has not started, so only one that runs counts.
- Nor did one that runs. On a loaded machine, one real drain of six evicted a spare whose program had yet to catch SIGTERM, and returned. The hold is now a shell, which as a container's first process ignores that signal from its start.
- The caches were taken to lag by moments. After nine restarts of the API server, the informers' backoff hid a cordon and its uncordon for 44 s, and the operator drained the node for the eviction alone. They now try again each second.
- An eviction without a mark was to have its grace as a deadline. But an operator that has missed both a cordon and its uncordon sees just that, and would stop actors on a node that stays.
- A hold's deletion was taken for its eviction, at a cost that seemed small. But [nothing fails over](bugs/deleted-holds-cordoned-every-worker.md) while every worker is cordoned.
- The issuer first shared the operator's client. Its rate limit would have let a fleet's repeated requests delay the very holds that they wait for.

## Costs and limits

- Evicting a hold by hand drains its node. Evicting all of them drains [half of the workers at a time](bugs/evicting-all-holds-cordons-every-worker.md).
- So does a drain that was begun and called off while no operator ran.
- An uncordon takes effect once a new hold runs, which is a pod's start later.
- A drain of a node whose worker has not joined may take 30 s, until the hold has ended by itself.
- A `kubectl drain` that still waits when somebody uncordons the node returns, and says "drained".
