# A worker in a container

## Problem

A container's root is an overlay. Actors see the host's system directories through two more, and the kernel stacks only two. So the worker was healthy, and every `run` without an image failed.

## Options

| Option | Outcome |
|---|---|
| A setting that says where the system directories come from | Not built. The engine names host files by their paths, in capture, hashing and restore, and all of those would need the prefix |
| One overlay for each directory | Not built. The inner one is what keeps the host's private files from an actor that is root |
| An ext4 image of them inside the OCI image | Not built. An image that is built on Stet's would not show its programs to actors |
| **Copy them to the volume at the start, and mount each copy over its original** | Kept. No Go code knows of it. It costs a copy of the image at each start |

## What was run

The image that `make dist` writes was unpacked by umoci, and run by runc on an overlay, with its own pid namespace and `/run`, as a worker of a local cluster. It ran an actor, and at SIGTERM moved that away with its unsaved file and ended, in 3.6 s.
The host had cgroup v1 beside v2, and the container shared its cgroup namespace. Docker, Podman and a kubelet were not tried, and so there are no manifests.

The first try failed with `operation not permitted` in the block server: all capabilities are not enough, and the device cgroup must allow everything too, as it does in a privileged container.

The usual suite runs the entry point on a small overlay of its own, as building the image needs Debian's mirror.
