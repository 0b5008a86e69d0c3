# known-2: a removed controller or store kept access to every snapshot

**Showed:** 30 s after `node rm controller-3`, its bundle still read an actor's head.

**Cause:** only workers had a derived key, and the store's own could not be changed without stopping every node.

**Fix:** a controller's key is derived as a worker's is, with its role in the access key, and is revoked with it. Store nodes accept `s3-previous-access-key` and the keys made of it beside the present one,
so the key is changed one node at a time. `node rm` of a store says that its bundle holds that key.

All controllers must open the same tokens, and did so with the store's secret. A controller's secret now ends in a digest of that, which opens tokens and nothing else.
Controllers of the release before would make another key of it, so this holds only for a secret that begins with `stet2-`: in new clusters, and in others after a change of key.

**Cost:** two new keys in `cluster.yaml`. A change of key restarts each store node twice and every controller and worker once, and voids unused tokens.

**Left:** a removed store node's key works until it is changed. Keys to another maker's service are not Stet's to revoke.

**Tests:** `TestAControllersKeyEndsWithIt` and `TestTheStoresKeyCanBeChangedWhileTheOldOneIsInUse`; on a cluster, `TestARemovedControllersKeyOpensNoSnapshot` and `TestTheStoresKeyIsChangedOneNodeAtATime`.

**Attempt to break it.** A second look saw both tests on a cluster fail without their fixes. It then founded three stores and three controllers with the release before, upgraded them one at a time, and followed the manual's steps. All were `ready` after each restart, and at the end the old key was refused and the new one taken. That cluster had no worker.
But each store had lost its `zone`, since a bundle that is issued again has nothing that was added by hand; a lost `dir` would start the node on an empty directory. The manual now says to copy those, and to use files, since no controller can open a new token at that step.

## A removed store node's key

Whoever checks a Version 4 signature can make one, and a store node can make every worker's and controller's key too. So no list of keys can shut it out. Its certificate is revoked, though, and it cannot make another.

**Fix.** Workers and controllers show the store their certificates. The revocation of a store node also lists the access key as exposed. That key, and all made of it, then work only beside a valid certificate, and beside a worker's only with that worker's rights.
Open streams are checked at each commit. The leader writes the entry only once the cluster's version is 5, since earlier nodes show no certificate. An earlier store node passes over it.

**Not chosen,** by reasoning. Changing the key at each removal needs the new one to reach every node, and a fleet removes nodes daily. Always demanding a certificate would shut out the AWS tools, which cannot show one.

**Cost.** After a removal those tools need a new key, and the refusal says so. One more signature in each TLS handshake that is not resumed.

**Tests.** `TestAnExposedKeyIsWorthOnlyTheCertificateBesideIt`, and on a cluster `TestARevokedStoreNodesKeyOpensNoSnapshot`.
In a rolling upgrade of a local cluster from 235eed42, a revocation listed the key only once the last worker was upgraded, and saving went on throughout.
