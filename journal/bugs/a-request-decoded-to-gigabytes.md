# A few requests decoded to gigabytes

**Found by.** The fixer of [the Dockerfile that filled the leader](a-small-dockerfile-filled-the-leader.md), looking for its kind.

**How it showed.** Eight calls of `StartBuild` at once, each of 4 MB with two million empty steps, took the leader from 84 MiB to 4.1 GiB before they were refused.

**Cause.** A tenant's share of a controller counts the bytes that it sends. Two of those decode to a message of about a hundred, and lists were checked only once they had been decoded.

**Fix.** The controllers' codecs count a request's values and messages first, in binary and in JSON, also for E2B's calls on commands and files. The bound holds the longest command. Nodes' own requests are exempt, as they grow with the cluster.

**Cost.** One pass over the fields of a request of over 20 KB.

**Test.** `TestARequestCannotDecodeToFarMoreThanItsSize`.
