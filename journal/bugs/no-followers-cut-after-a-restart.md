# A follower gets no cut after its owner's restart (open)

**Found by** a model that read [the design](../hot-actors.md). `test/known/volumes/follower-gets-no-cut-after-a-restart.sh` shows it: with the store hung, a death 20 s after a restart lost 21 s, and without the restart it went on from a recent cut.

**Cause.** A new writer may run ahead only after its first commit, and it cannot even begin without the store: the head and the base's index are there alone.

**Not fixed.** These were only reasoned about.

| Idea | Obstacle |
|---|---|
| Run ahead from the spool that the last worker left | That tip lacks its cut's state and its packs' ages, which a promotion and the spool's cleaning need. It would help only while the store answers. |
| Keep the head and the index beside the spool | They would have to be written at each commit, and a swap that was under way at the restart leaves the base unknown. |
| Take cuts while a commit waits for the store | The follower's cut is valid on one base, and until the swap resolves there are two. Each cut would need both offers. |
