# Leads that were followed

Independent testers left these leads, each seen once or only read in the code. All were tried. The scrub's and that of the logs were reproduced with nodes in one process, and the others with real ones.

| Lead | Result |
|---|---|
| A damaged head drops out of `fsck` | [Fixed](bugs/fsck-misses-a-nameless-head.md) |
| An interrupted `node rm` revokes nothing | [Fixed](bugs/interrupted-removal-of-a-store-node.md), unless the leader changes too |
| `node scrub` does not count missing files | [Fixed](bugs/scrub-does-not-count-missing-files.md) |
| A file call's end kills its repetition | [Fixed](bugs/a-late-free-kills-a-repeated-file-call.md) |
| `logs` ends well with part of the output | [Fixed](bugs/logs-of-a-removed-actor-look-whole.md) |
| Two nodes of one name | [Open](bugs/two-nodes-of-one-name.md) |
| `node rm` waits for a wiped store node | [Fixed](bugs/removal-of-a-wiped-store-node-waits.md) |
| Hard links to a symbolic link | [Open](bugs/image-hard-links-to-symbolic-links.md) |
| An image whose `/run` is a link is refused | Read in the code, and not run. `PrepareImage` refuses it on purpose, with the path, since `/run` is a mount point. The manual now says so. |
