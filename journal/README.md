# The journal

Each file has one design decision: the problem, the options with their numbers, and what failed. It records what was so at the time; [the manual](../README.md#manual) describes the present.
[`bugs/`](bugs) has a file for each bug that was found, with its cause, its fix and its test.

The journal's authors, testers and reviewers were language models. An "independent" tester is one that had not written the code.

## Design and baselines

- [The first whole version](baseline.md)
- [Benchmarks that version 7 has not run](benchmarks.md)
- [Checkpoint tools, and ways to track dirty pages](checkpoint-tools.md)
- [One cluster version](cluster-version.md)
- [Dropping nodes from before version 6](dropping-old-nodes.md)
- [Encrypting snapshots](encryption.md)
- [Export and import](export.md)
- [Outbound rules by host name](outbound-by-name.md)
- [Secrets that stay outside actors](secrets.md)
- [A proxy that changes nothing but the header](faithful-proxy.md)
- [A record to bill from](usage-feed.md)
- [An instance's life as a state machine](instance-life.md)
- [Saving as a state machine](save-machine.md)
- [One save path: the owner's side](one-save-path.md)
- [Departing only for the last cut](departing-last.md)
- [Failovers as a type with named states](failover-states.md)
- [Units tested under a real systemd](packaging.md)

## Cuts and pauses

- [A cut that is cheap enough to take twice a second](cheap-cuts.md)
- [Holding a cut of memory](holding-a-cut.md)
- [What a cut costs a hot actor](hot-cuts.md)
- [What a hot cut costs its owner and its follower](a-hot-cuts-processor-time.md)
- [The pause of an actor that writes files](pause-of-writers.md)
- [Pauses that actors see, and workers do not report](pauses-that-actors-see.md)
- [The processor time of saving idle and typical actors](quiet-actors-processor-time.md)
- [Stopping a tree that never rests](stopping-the-tree.md)
- [A cut that leaves sleeping threads alone](sleeping-threads.md)
- [Threads that the worker cannot seize or stop](threads-that-cannot-stop.md)
- [Stops in the middle of a call](stops-in-the-middle-of-a-call.md)
- [Pauses of large trees](large-trees.md)
- [Reading descriptors in the pause](descriptor-pause.md)
- [Injected calls that survive their tracer](injecting-system-calls.md)
- [Keep the actor asleep when its worker dies during an errand](shielding-errands.md)
- [Trace through a process that outlives the worker](tracing-by-deputy.md)
- [One policy for a cut, typed pids, and the split of tracee](cut-policy-and-tracee.md)
- [Hiding a cut from system calls](interrupted-calls.md)
- [Writes that take no page fault](writes-without-a-fault.md)
- [Knowing that an actor has not changed](resting-actors.md)
- [Queues that can only be read by emptying them](consuming-reads.md)
- [The roles outrank actors for processors](priority.md)
- [What a pause waits for on busy cores](pauses-on-busy-cores.md)
- [What each cut costs, and what does not lower it](cost-of-a-cut.md)
- [Measuring a slowdown to one point](slowdown.md)

## What a restore brings back

- [Save sockets by peeking, and restore them by replay](sockets.md)
- [Deleted files: keep the inode, rebuild the name](deleted-files.md)
- [Host files: name them by content, carry them only where they differ](host-files.md)
- [Device and inode numbers that stay](device-numbers.md)
- [Make each mapping from the description that it came from](mapped-locks.md)
- [Pages that forks share](shared-after-forks.md)
- [Random numbers in forks](random-numbers-in-forks.md)
- [Start times, processor time and timers](what-programs-read-of-themselves.md)
- [A fleet with several kinds of processor](processor-kinds.md)
- [Root inside, nobody outside](user-namespace.md)
- [Sandboxes inside an actor](nested-sandboxes.md)
- [A tmpfs on the volume](tmpfs-on-the-volume.md)
- [Showing an actor its own limits](own-share.md)

## Volumes and images

- [Cutting files: ext4 on a loop device over FUSE](volume.md)
- [A block server that only serves blocks](block-server.md)
- [An actor's limit covers its swap](swap.md)
- [Three times the agents, by the kernel's reclaim](reclaim.md)
- [A restored actor's page cache is cold](cold-page-cache.md)
- [A hot actor shares its disk with its checkpoints](one-disk.md)
- [Sharing a worker's disk](worker-disk.md)
- [Images lie under the volume, as blocks](images.md)
- [Applying layers](image-layers.md)
- [Images as under Docker](images-as-under-docker.md)
- [Template builds](template-builds.md)
- [Bounding what a recipe costs the leader](bounding-a-build.md)

## Snapshots and their cadence

- [The index, the packs and their compaction](snapshot-format.md)
- [Splitting `snapshot` and `store`, and format 5](storage-packages.md)
- [The codec of frames](codec.md)
- [Patches](patches.md)
- [Which packs to compact](compaction.md)
- [One scheduler for each worker](scheduler.md)
- [Spending a node's bandwidth](bytes-and-cadence.md)
- [When an actor is cut](cadence.md)
- [Bursts, from the owner's side](bursts-on-the-owner.md)
- [Admitting cuts to the compressors and the link](admitting-cuts.md)
- [First saves, and hot actors beside them](first-saves.md)
- [Four large cuts at once](large-cuts-at-once.md)
- [Keeping checkpoints young on a congested store](congested-store.md)
- [One commit for each actor, or one for each node](batched-commits.md)
- [A commit in one call](cheaper-commits.md)

## Failovers and moves

- [Leases that survive either outage, and end without slack](leases.md)
- [Sure of a death in 1.5 s](short-leases.md)
- [Keep each actor's deadline in the kernel](fence-in-the-kernel.md)
- [Rebuilding during the lease's wait](standbys.md)
- [Keeping packs on the likely successor](followers.md)
- [Followers on any S3 service](followers-on-s3.md)
- [Scattering a death](scattering.md)
- [A benchmark at the customer's size](true-benchmark.md)
- [What real agents write](real-agents.md)
- [Hot actors: to the store, or to the successor](hot-actors.md)
- [The wave of rebuilds](wave-of-rebuilds.md)
- [A takeover that runs first and stores meanwhile](takeover-unheard.md)
- [An instance that runs unheard](unheard-instances.md)
- [What a small rebuild costs](small-rebuilds.md)
- [Forks share their parent's blocks](forks-share-blocks.md)
- [Loading a hot actor's volume](loading-volumes.md)
- [A takeover's upload](takeover-upload.md)
- [An upload that begins before the claim](early-uploads.md)
- [One clock for a dead owner's cut](one-clock-for-a-cut.md)
- [A follower's cut outranks its caches](follower-disk.md)
- [Committing dense packs as they are, and large packs on S3](whole-packs.md)
- [A follower keeps a busy actor's files ready](mirrors.md)
- [Three hot actors on one disk](three-hot-actors.md)
- [Loading memory on demand](memory-on-demand.md)
- [Warming the target of a move](warm-moves.md)
- [Short blackouts, and drains that end](short-blackouts.md)
- [Draining a fleet, and storms on a slow store](fleet-drain.md)
- [Version 5 on many machines](many-machines.md)
- [Figures of large fleets, up to version 6](fleet-figures.md)
- [Where the time went in version 7](where-the-time-went.md)
- [Where the time goes](where-the-time-goes.md)
- [Five seconds on a busy fleet](five-seconds.md)
- [How a call knows that work was lost](telling-of-losses.md)
- [A lost zone](lost-zone.md)
- [A drain with a deadline](spot-notice.md)
- [A worker in a container](worker-in-a-container.md)
- [A worker that outlives its pod's container](worker-in-a-pod.md)
- [Holding a node through Kubernetes's drain](holding-a-node.md)
- [One rule for letting go of a node](one-rule-for-holds.md)
- [Nodes that join by themselves](joining.md)
- [The Helm chart, and a Kubernetes to test it on](kubernetes.md)
- [How many workers are wanted](fleet-size.md)
- [Workers that are slow, or cannot reach the store](slow-workers.md)
- [Moving actors that grow or turn hot](rebalancing.md)

## The store

- [Replicating the store: data follows its Raft group](store-replication.md)
- [Rejoining the store with an empty or old disk](store-rejoining.md)
- [Recovering the store from its last disk](store-recovery.md)
- [Making the store grow with its nodes](store-scaling.md)
- [Placing groups by room, with arbiters](placing-by-room.md)
- [Splitting groups as the store grows](splitting-groups.md)
- [Pings and listings that do not grow with the store](store-control-traffic.md)
- [What a small commit costs the store](store-wake-ups.md)
- [A store that is overloaded, has a frozen node, or repairs one](store-under-stress.md)
- [Three copies, erasure coding, or an outside service](copies-and-coding.md)
- [Coding packs on the worker](coded-packs.md)
- [Copysets for stripes](copysets.md)
- [A store that fills up](full-store.md)
- [Overload that ends](overload.md)
- [Other makers' S3 services](outside-services.md)
- [The whole fleet's commits](whole-load.md)

## Controllers

- [Heads are the truth; etcd holds names and wishes](heads-and-etcd.md)
- [One leader for 2,000 workers](control-at-scale.md)
- [An etcd that comes back from a backup](etcd-backups.md)
- [Splitting the controller](controller-layout.md)
- [Etcd's quota](etcd-quota.md)
- [What ends each wait](waits.md)
- [Request ids: a ledger for the cluster's calls, the actor's own state for the rest](request-ids.md)

## Connections, commands and clients

- [Carry connections as bytes, and keep their state in kernel sockets](carrying-connections.md)
- [Give every actor the same address](one-address-for-every-actor.md)
- [The gateway asks before it sends](gateway-probes.md)
- [A browser origin for each port](origins.md)
- [Durable replies are held at the worker, by counting cuts](durable-replies.md)
- [Connections through failovers](connections-through-failovers.md)
- [A request waits for a cut](holding-sends.md)
- [Replacing an egress node](egress-replacement.md)
- [HTTP/2 through the gateway](http2-through-the-gateway.md)
- [What counts as idle](idle-actors.md)
- [Restarts, and limits that change](restart-and-update.md)
- [A command's output is kept on a tape](command-output.md)
- [A command's output waits for a cut](holding-output.md)
- [Output passes through a file](output-and-a-killed-worker.md)
- [Commands whose caller has gone](abandoned-commands.md)
- [The packages: durable by default, and files as commands](sdks.md)
- [File calls as typed operations](file-calls.md)
- [A restart finishes copies and uploads from their records](records-of-intent.md)
- [When a command starts again](starting-a-command-again.md)

## Tenants and credentials

- [A tenant is a prefix of the actor's name](tenants.md)
- [What one actor can do to its neighbours](neighbours.md)
- [What actors and tenants share, and its bounds](shared-resources.md)
- [Metrics behind the node's own TLS; a token is the bundle, sealed](metrics-and-tokens.md)
- [Credentials of a node that has been removed](revocation.md)
- [Tokens after the store has lost writes](tokens-after-recovery.md)

## Checks and measurements

- [An independent checker for the promises](promise-checker.md)
- [The check of every promise after the fixes to 3e6ac60](promise-check.md)
- [Judge fidelity by programs that check themselves](real-programs.md)
- [The fidelity suites after the fixes](fidelity-suites-rerun.md)
- [The reproductions of the bugs of 3e6ac60](shared-cases.md)
- [Restarts in turn, and the race detector](whole-cluster-checks.md)
- [Leads that were followed](leads-that-were-followed.md)
- [The manual, as a newcomer meets it](manual.md)
- [E2B's protocol](e2b.md)
- [The reference worker](reference-worker.md)
- [A real actor before a worker is ready](self-test.md)
- [Figures of the second release](second-release-figures.md)
- [Figures of version 5](version-5-figures.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [One long turn, while every node is replaced](long-turn.md)
- [Version 7 against version 6](against-version-6.md)
- [Version 7 as finished](version-7-as-finished.md)
- [What testers found in version 6](testers-of-version-6.md)
- [What testers found in version 7, and in its fixes](testers-of-version-7.md)
- [Loosened tests, and cases that no longer run](loosened-tests.md)
- [Tests on a distribution's kernels](testing-stock-kernels.md)
