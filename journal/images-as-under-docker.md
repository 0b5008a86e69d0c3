# Images as under Docker

**Problem.** Testers took complaints from other sandboxes' trackers and tried them here. Six gave wrong answers. Each field of an image's configuration was then compared with the OCI specification and with Docker's manual. No Docker daemon was at hand to compare with.

| Field or habit | Before | Now |
|---|---|---|
| `User` empty | `HOME=/root`, no groups | Root's home and groups from the image's `/etc` |
| `User` set | Its own group was not among its supplementary ones | It is, as in Docker since 20.10.18 |
| `Env` without `=` | The image was refused | The entry is dropped |
| `Entrypoint: [""]` | "no command" | Cleared |
| `Volumes` | Ignored | The directories exist |
| `Shell`, `OnBuild` | Dropped | Kept for builds, which refuse the second |
| Several levels of amd64 | An archive failed, and a registry gave the first | The plain one |
| Ports below 1,024 | Root only | Everybody |

## Ids above 65,535

| Option | Verdict |
|---|---|
| A million ids for each actor | The host's range then holds 400 actors, and archives from OpenShift or a directory service have ids near 10^9. Only reasoned about. |
| A seccomp rule that lets such a `chown` succeed and do nothing | Three lines, but it reports what did not happen, and `su` to that id still fails. Only reasoned about. |
| **A second extent, the same for all actors** | Chosen. Ids up to 2^31 - 2 work for files and processes. |

Actors are kept apart by their namespaces, and the first 65,536 ids stay each one's own. The price is that two actors whose processes run under the same large id share the few limits that the kernel counts by user alone, such as that on pipes' pages. Under Docker all ids are shared so.
The engine had twenty places that added or subtracted the first host id. They now go through `sandbox.IDMap`. A worker of version 6 shows such files as nobody's, and cannot restore such a process.

## `/proc/1/fd/1`

Making init dumpable would let the actor forge exit codes and read its commands' input. Making the program pid 1 would change every saved tree.
So on an image `/proc/1/fd` is covered by three links to the program's descriptors, which is what they are under Docker. The links are made between the program's fork and its exec, since its first line may use them. A program that checks that it is pid 1 still fails.

## E2B's `HOME` and `PATH`

`docker exec -u` keeps the image's `HOME`, and `stet exec -u` still does. E2B's commands are sessions of a user, so they set `login`, and only the image's own user keeps it.

The packages start `bash -l`, and Debian's profile overwrites `PATH`. A script in `/etc/profile.d` with the image's value would be stale for a copy with other `envs`. The script reads the shell's first environment from `/proc` instead.

## An upload of many files

Each file took a command and a checkpoint, so 2,600 timed out after 60 s. Commands without checkpoints would still take 18 ms each. One command now writes all that has gathered, 3 MiB at a time, and the 2,600 take 2 s and two generations.
It reads its whole input first, so a call that is cut off changes nothing of that part. A restart in the instant of one file's rename can leave its draft.
