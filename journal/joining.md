# Nodes that join by themselves

## Problem

Each node needed a bundle that someone had made with the authority's key, and its certificate lasted ten years. A pool that replaces every node each week cannot work so.

## Who signs

| Option | Outcome |
|---|---|
| The controllers, as first proposed | Not built. A stolen controller's bundle could then issue any other, and revoking it would end nothing. Controllers also lack the store's own key, from which a worker's is made |
| Kubernetes's CertificateSigningRequests, or cert-manager | Not built. A bundle is more than a certificate, and plain autoscaling groups have neither |
| The operator writes a Secret for each node | Not built. A DaemonSet cannot mount one for each node, so every worker would read all |
| **An issuer: a small server with the cluster's directory** | Kept. `stet issuer` and the operator are the same code, and differ in the proof that they take |

The issuer chooses the name. Under Kubernetes it is that of the node of the token's pod. In a group it is random, so that no machine can ask for another's and take over its actors.

## How long a certificate lasts

A worker whose certificate has ended can make no new connection, and so loses its lease. A short life therefore turns an outage of the issuers into one of every actor. The first guess was a day. It is 72 hours, with a renewal after 6, so that 66 are left when the issuers fail.

Only workers get short ones. Stores and controllers are few, are not replaced by an autoscaler, and must serve without an issuer.

A node keeps its bundle, as a worker that has crashed must be back within its lease and cannot wait for a TokenReview.

A group's worker renews with its certificate, since the group's token expires. The issuer then asks a controller for the revocations each time, and refuses while none answers. Under Kubernetes only the pod's token counts, so a deleted pod renews nothing.

## A bug that only the real run showed

Renewals ended at SIGTERM. The test's certificates last two minutes, and in an upgrade a worker went on forwarding a connection for longer, until its peers refused it. Renewals now last as long as the process.

## What is left

A worker's key to the store does not expire. It ends when the worker is revoked, which the operator does for each node that is gone.

## Attempt to break it

A model that had not written them read the issuer, the member and the operator's drains, and ran nothing. It found no way to another node's name or role, and none on which a hold is released before Stet calls its worker empty or down.
It reported these:

- A kept bundle was trusted on any machine, so the clones of an image that had joined would share a name and an address.
- A worker behind a NAT or a load balancer advertises that one's address.
- A forced drain kept its deadline after the taint was withdrawn, and an operator's restart began each notice anew.
- A cordon that is undone also ends a drain which an admin had begun before it.

## Attempt to break it

A second reader found two faults, by reading. A kept bundle was trusted on any machine and under any token, so every copy of a disk that had joined would have had one name. And behind a balancer, every worker would have advertised the balancer's address.
A group's bundle now counts only if it is of the token's cluster and for an address of this machine. With `advertise` set, copies of a disk still share a name, and all but one exit with that cause.
