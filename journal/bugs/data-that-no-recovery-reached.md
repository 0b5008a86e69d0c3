# A recovery refused data that existed

Found by a model as tester, on real clusters. Both were limits that the manual stated.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two store machines were lost with their addresses. Nothing opened the third disk. | A new address needs the roster's quorum, and the census asked only at the roster's addresses. | If a member is silent, the census asks the other disk that has called under its name. | `TestRebuildWithSuccessorsAtNewAddresses` |
| Three of four disks were lost, and the groups on the fourth stayed shut. | The assessment gave up at the first group without a copy. | Such a group begins again empty and closed. To the rest of the recovery it has only gone far back. | `TestRebuildOpensTheGroupsThatSurvive` |

An empty group begins on a node that the roster lists, since successors do not know each other until the roster's group works. Its log starts at an index from the clock, so that its seats beat any that the gossip remembers.

**Cost.** `--accept-loss` now also gives up groups whose three volumes are merely not mounted. Without the flag the command says how many those are.
