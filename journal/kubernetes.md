# The Helm chart, and a Kubernetes to test it on

## A binary of its own

Workers run `stet` again for each helper process, such as every actor's block server. Both builds ran `stet version` 101 times in turn, on a busy machine of 32 cores. The figures are medians.

| `stet` | Size | Processor time | Peak memory |
|---|---|---|---|
| As it is | 118 MB | 42 ms | 47 MiB |
| With the operator, and so `client-go` 0.35 | 169 MB | 62 ms | 62 MiB |

So the operator is in `stet-kube`, which only the image has. Later releases of `client-go` than 0.35.3 were tried first. They would have moved the whole product to an untagged protobuf.

## The chart

- Helm does not make the keys. Its `lookup` gives nothing under `helm template`, so a tool that renders the chart would replace them at each sync, and an uninstall would delete them. The operator makes them once, and refuses to do so again while its ConfigMap says that there has been a cluster.
- Settings are flags, and a bundle from the issuer has little but credentials. A ConfigMap would change under running pods, and an old operator could give a new pod old settings.
- Replicas of a role must be on different nodes, and never on a worker's. `shareNodes` lifts the first rule, for trials.
- Workers are `system-node-critical`. With a class of the chart's own, a kubelet that is short of memory would evict them without grace, and first of all, as actors take them far over their requests.
- Nodes find each other through the cluster's DNS. While that is down, open connections go on, and new ones fail.
- With a single egress node, an actor connected directly while that was replaced. Its worker's upgrade then waited for the connection, as it does for up to ten minutes. So there are two, and 30 s lie between their replacements.

## The test's Kubernetes

The control plane and CoreDNS run natively, in a network namespace. Workers' nodes are QEMU machines without KVM, with systemd, cgroup v2 and containerd, as only a machine has a kernel to lose.

| The node of the other roles | Outcome, on a machine with a load of 50 to 150 |
|---|---|
| Emulated, with 4 processors | The stores took over two minutes to be ready, and the controllers kept losing their leader. QEMU waited for a processor for longer than it ran |
| The same, at the priority that Stet's nodes take | It used three processors, and was still saturated. Stores kept losing their quorum, and no actor was saved |
| **Namespaces of the host** | All ten pods were ready within a minute |

A kubelet sets `vm.overcommit_memory` and `kernel.panic`, and makes cgroups. The native one has `/proc/sys` and the cgroups read-only, and is shown files with the values that it wants. The host's values were the same before and during a run.

The images are unpacked by a native containerd onto the machines' second disk, so no emulated node has to.

## The runs

| Run, on a machine of 32 cores | Outcome |
|---|---|
| With the native node, at a load of about 95 | Two drains and three kills of a container lost nothing. The script then failed on a mistake of its own. Continued by hand, it showed [a bug in renewals](joining.md#a-bug-that-only-the-real-run-showed). When the load passed 400, the emulated workers were starved, their actors became `unreachable`, and the run was given up |
| The whole script, at 979bfa36 and a load of 40 to 300 | It passed in 24 minutes, after the images were built. Only the power cut lost work. A killed worker's process was followed by the next within 4 s, with the same instance of the one actor that was looked at. No process or mount was left |

`run.sh s3` has not been run. Nor has the PodMonitor been shown to a Prometheus.
