# A worker that outlives its pod's container

## Problem

In a plain DaemonSet, actors were in the container's cgroup. A trial on Kubernetes 1.34 killed the worker's process, and an actor was rolled back.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| A supervisor inside the container | It covers a crash of the worker, and not a kill of the container |
| Only the actors' cgroups outside the container, which was the first plan | A worker that was killed has only the rest of its lease: 1.5 s. The kubelet restarts a container at once the first time, and then after 10, 20 and 40 s. So the actors would survive, and be failed over anyway |
| A transient systemd unit on the node | It needs the node's systemd, is not accounted to the pod, and outlives an uninstall |
| **The worker and a keeper in a cgroup beside the container's, within the pod's** | Kept. The container is only a handle that passes on the log and SIGTERM |

The pod's cgroup gives three things for nothing. The pod's requests weigh for the actors, `memory.oom.group` of the container does not reach them, and the kubelet kills whatever is left when the pod goes.

## What followed from it

- The container's root is deleted with the container. So the keeper has its own mount namespace, and a copy of the whole image as its root. Actors needed a copy of the system directories anyway.
- The log is a FIFO of 1 MiB that each writer also has open for reading. A pipe to the container would have killed the worker with SIGPIPE. The keeper drops old lines while nobody reads.
- A keeper that restarts a worker for ever would hide an unfit node behind a pod that is `Running`. It gives up if no worker has been healthy yet, and the pod then shows the cause.
- If the keeper itself is killed, its worker gets SIGTERM and drains.

## An upgrade drains

Actors could also have outlived the pod. But the next pod must first pull its image, and after 30 s the leader fails the actors over, with a loss. A drain costs a move, and loses nothing however long the pull takes.

An init container brings Stet's two programs, so the image that actors see need not change with Stet's release.

## What it costs

Each new pod copies its image: 460 MB for Debian with Python. That took about two minutes on an emulated node, and was not timed on a real one. A container's restart copies nothing.
