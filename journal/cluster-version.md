# One cluster version

**Problem.** Seven gates decided what a node might write: a level for specs, a floor among workers, the store's level, three format numbers, and two fake processor flags.
The second flag was worked out for each cut by 250 lines that asked whether an older engine would mind. That work decided nothing, because the head got the host's needs and not the cut's:
any actor that an upgraded worker had saved needed another upgraded worker.

| Option | Verdict |
|---|---|
| Store each cut's own level, and keep the 250 lines | Every new field of the engine's state needs a rule, and a missed one loses state silently |
| A setting that the operator raises | An upgrade that is never finished keeps the old behaviour for good |
| **The leader raises one version when all nodes have it** | Chosen |

The old floor counted only workers. Controllers rewrite heads and gateways speak to workers, so both now report a version too. A controller that has a vote and was never heard counts as old.

**The old fields could not be reused.** A leader of format 4 takes the lowest `level` of the workers for its floor. With all workers upgraded first, it would have announced 5 while every controller still had 4.
So the version has new fields, and the old ones carry the constant that format 4 expects.

**What needs no version.** A field that an older node passes over, to be no worse off than it was. The engine's new fields are all of that kind, so during an upgrade any actor can go to any worker.
The upgrade test now requires a move from a new worker to an old one, where it only logged the refusal, and the checker's excuse for that is gone.

The two fake flags stay in what a host advertises, since stored generations list them. The version is not stored in the index: workers remember the highest that they have heard, which also outlasts a wipe of all controllers.

Images keep zstd. The plan was to delete that with format 1, but an image is written once and fetched by every worker, so the denser codec suits it. That was reasoned, not measured.

**Attempt to break it,** by a model that had not written the fix. A local cluster of 235eed42 was upgraded workers first, with one worker taken back before the last node, and the actor moved over all three workers at each stage.
The version rose with the gateway, which came last. An old worker was then refused, was used again under old controllers, and was refused again under new ones. Old and new clients made 669 calls meanwhile, and none failed or ran twice.
But nothing showed the version, and `node ls` called the refused worker `ready` with no word on why it stayed empty. It now says so, and the leader reports `stet_cluster_version`.
I considered storing the version in the index, and dropped that on paper: after a return to 235eed42, a second upgrade that began with the controllers would refuse every worker.
