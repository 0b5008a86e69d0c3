# Holding a node through Kubernetes's drain

## Problem

`kubectl drain` skips a DaemonSet's pods. In a trial it reported success while an actor was still on the node.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A pod on each node, under a disruption budget that allows no eviction. This was the plan | Karpenter does not take a node with such a pod as a candidate (`NewCandidate` in its `pkg/controllers/disruption/types.go`), unless its pool has a `terminationGracePeriod`. So it would never taint the node, Stet would never drain it, and the weekly replacement would stop. A budget also has no deadline |
| A webhook that answers evictions with 429 | It needs its own certificate, and stands in the way of every eviction in the cluster |
| Workers as pods that a drain evicts, in place of a DaemonSet | The operator would have to do a DaemonSet's job, rolling updates included |
| **A pod on each node that ignores SIGTERM, and that the operator deletes** | Kept. Every drain waits for the pods that it has evicted |

The evicted pod's `deletionTimestamp` is the moment at which the drainer stops waiting, whoever that is and whatever grace it gave. So the operator has the true deadline without knowing the tool.

Karpenter's `pkg/utils/pod/scheduling.go` set two details. It does not wait for a pod that tolerates its taint, or for one that a Node owns. So the hold tolerates only `NoExecute`, and a PodTemplate owns it, which also removes it at an uninstall.

## Wrong guesses

- An evicted hold was first meant to begin a drain by itself, for tools with unknown taints. But then `kubectl uncordon` could not call a drain off, and its deadline would have stopped the actors. It counted for nothing then, until [the one rule](one-rule-for-holds.md).
- The first operator asked Stet for its nodes twice a second while any node was cordoned. That list asks every store node. It is now asked when a drain has returned, and otherwise every 5 s.
- Forgetting every worker that is down and has no Node would have revoked a worker outside Kubernetes at its reboot. A ConfigMap lists the workers that the release has had, and which of their drains are the operator's own.

## Limits

- A cordon has no deadline, so it never stops an actor. A spot notice that comes as a plain cordon or as Karpenter's taint is not known to be urgent. The actors begin to move at once all the same.
- To an autoscaler a worker's node looks idle, as the hold asks for nothing. The pool's size must come from [Stet's metric](fleet-size.md).
- No real autoscaler was run. The test sets Karpenter's taint by hand.

## Attempt to break it

A second reader found, by reading, that a deadline which was withdrawn still stopped the actors when it came. Any change of the deadline now begins the drain again.
Two finds stay. A taint's notice counts from when an operator first saw it, so it begins again at a change of operator. And a cordon and an uncordon also end a drain that an admin had begun in Stet.
