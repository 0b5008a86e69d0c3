# Template builds

**Problem.** A host of coding agents starts from a Dockerfile. Stet had none of E2B's calls for that, and its substitute, a suspended actor, took 4 GiB of memory quota and was copied whole to the disk for each fork.

Only the chosen options were built. The others were reasoned about.

## What a template is

| Option | Verdict |
|---|---|
| A suspended actor | Warm copies for free, but it counts as memory, and ten copies of 0.8 GB took 11 GiB of disk. |
| An image made of the base's blocks and the build's own | No file would be read, so storing would take a second or two. But its file system has grown to the build's disk, and cannot shrink to an actor's `--disk`. It also holds the build's leftovers. |
| **An image made anew from the build's files** | Chosen. Starts, sharing on a worker, exports, `fsck` and collection needed nothing new. |

The price is that any change stores the whole image again. That is the first thing to improve: let an image lie over its base as an actor does, and enforce `--disk` by another means than the size of the file system.

## The cache

The first plan was a labelled generation for each step, in a builder that is kept suspended. That costs a step almost nothing. But each kept builder is an actor with a memory limit, and exempting it would give tenants a way round their quota.

So each step's changes are stored as a tar stream. The worker's own program finds them inside the actor, by comparing inode numbers and times of change, so an image needs no tool, and `FROM scratch` works. Reviving a stage applies its layers again, which costs less than storing the image does.
A step's key covers the stored layer before it, and not only that layer's recipe. So a step that has expired and runs again, with another result, takes all later ones with it.

What later stages copy from a stage is stored when that ends. A build so has one actor at a time, and `COPY --from` is the same code as `COPY`.

A random test of the layers found one fault: replacing a file changed the time of a directory that the step had left alone.

## Who builds

The leader does, as a client of its own API in the name of the tenant's token, so quotas, revocation and the feed apply unchanged. A client could not, since E2B's packages only poll. A `RUN` is a durable command and rides out a failover. The next leader runs the stored request again, and finds all but one step in the cache.

The log was first served from memory, and stored now and then. After a change of leader a reader's place then lay beyond the stored end, and it missed the next lines. Readers now get only stored lines, 0.1 s later.

## Keys

An image had no keys, because it belongs to no actor. A template's image now has keys of its own, and each actor on it gets them as a fork gets its parent's: as an ancestor in its ring. So no order, move or follower had to carry anything new.

## Cold starts

E2B snapshots the start command's processes. Copies of those repeat Node's `randomUUID`, which was not mended here. So each actor runs the command afresh.
That hurts where readiness is a fixed wait: E2B's packages turn a Dockerfile's `CMD` into one of 20 s.

With `--warm` the build forks its ready actor, suspended, and `run` forks that. An export in the template's record would have needed no hidden actor, but each start would have copied all its memory, and shared none.
A suspended actor takes no memory, but resumptions are never refused. So one that is left out of the memory quota must be out of its tenant's reach, and no token can name it. It still counts as an actor, which bounds the index.
Its name comes of the image and the limits, so an unchanged build finds it again. Whatever changes a tag then removes those that no tag names.
With a start command of 2 s, `run` took 2.4 to 2.5 s afresh and 0.26 to 0.35 s warm, in three runs each at a load of about 100. An unchanged warm build took 0.12 s. One such build outlived a restart of all controllers.

A second model found that a `run` failed if a build removed the warm actor between its look-up and its pin. That did not happen in 43 runs beside five builds, and happened in 6 of 9 with a sleep of 3 s put there.
Such a run now starts afresh, as 6 of 6 did with that sleep. No test forces this order. `--env`, `--inject`, other limits, `--no-cache`, a restart, `down` and `fsck` were right.

## Figures

A local cluster had three cores of a machine at a load of 60 to 190, so these are upper bounds, and single runs.

| Build | First | Of that, storing the image | Unchanged |
|---|---|---|---|
| Claude Code's `.devcontainer/Dockerfile`, 1.0 GiB | 104 s | 30 s | 0.19 s |
| The last stage of Gemini CLI's, 757 MiB | 95 s | 25 s | |
| Codex's with npm for pnpm, 694 MiB, its worker killed during `apt install` | 85 s | 25 s | |
| `base`, 1.1 GiB | 159 s | 44 s | |
| The code interpreter, 2.0 GiB | 245 s | 109 s | |
| Nine steps on `base` through E2B's package | 79 s | 56 s | 0.66 s |

Their `node` images were Debian with this machine's Node. GitHub's downloads and the agents' own archives were mocks, and Claude Code came from npm.

| Seconds, with the client's start | Command line | Python | TypeScript |
|---|---|---|---|
| One small file, changed | 1.5 | 2.5 | 2.1 |
| The same, unchanged | 0.17 | 1.0 | 0.42 |
| 5,000 files with 100 MB, one changed | 14 | 17 | 28 |
| The same, unchanged | 0.47 | 2.7 | 4.7 |

The packages read and hash all files each time, so they miss the aim of 2 s for large directories. TypeScript has since stopped opening a stream for each small file.

At a load of 88, `stet run --template` took 441 to 592 ms on a worker that had the image, and a `run` on the host's files 264 to 388. So the aim of 200 ms is not shown. About 100 ms of the difference is `resize2fs`, which grows the image's file system at each first start.

E2B's own tests that build (`build`, `tags`, `backgroundBuild`, `exists`, `runCmd`, `makeSymlink`, of 2.68, with the package 2.70) ran with Debian standing in for `ubuntu:22.04`. Of the 16 that reach a server, 14 passed. One found that the tag `:x` was accepted, which is mended, and one expects E2B's own words for an unknown user.

BuildKit's parser and this feature add 3.4 MB to the binary, and under 1 ms to its start. Version 0.28 was taken because later ones raise the version of Go.

## Attempt to break it

A second reader built 20 Dockerfiles on a BusyBox base, on a cluster with `--as-s3` (9317da58). They had moved and replaced directories, hard links, set-user-id files, ids up to 2,147,483,646, copies through links and over existing directories, nested cache mounts, stages and missing sources.
A cached build gave the same tree as the first, and a changed mode, link or empty directory missed the cache. Two builds at once outlived a worker's death, and ran no line twice.
An actor whose template had been removed and pruned went through a failover from its follower's cut, a fork, an export and an import with its files whole.

It found that a step's holes were packed as zeros: `truncate -s 3G` had not ended after 45 s, and 292 GiB, the size of the `lastlog` that `useradd -u 1000680000` makes, showed neither progress nor an error in 25 s.
It also noted that `stet cp` made root's files in a template that has a `USER`. The archive now names that user as their owner, which needs no `chown` in the image and keeps set-id bits.
