# Root inside, nobody outside

An actor installs packages and runs `useradd`, so it must be root. It sees the host's `/usr`, `/etc`
and `/opt`, and must be able to change them, yet never read a secret that lies there. Its files must
mean the same on the next host.

Figures are from Linux 7.3 on a 32-core machine that was shared and busy.

## Ids

Each actor has a user namespace with 65,536 ids. A link in `/run/stet-ids` claims its range on the
machine, and dangles once its cgroup is gone, so a dead worker leaks nothing. The volume and the
host's directories are idmapped mounts: the volume stores the ids that the actor sees, and a restore
into another range changes no file.

Only reasoned about: one range for all actors (they would share the kernel's per-user limits), a
range hashed from the actor's ID (collisions are likely enough at 75 a node), and `chown` at restore
(it reads and dirties every inode).

Separate ranges were not enough. The kernel also counts inotify's instances and watches, timers and queued signals against the user who *made* a namespace, and that was root.
An actor with 1,024 inotify instances left none to its neighbours or to the host. The builder now makes it as the first user of the actor's range.

## Secrets

To let root write under `/usr`, the host's root must map to the actor's, which then owns
`/etc/shadow` as well.

| Option | Verdict |
|---|---|
| Leave the host's ids unmapped | Safe, but nothing can be copied up, so no package installs. Only reasoned about. |
| Scan for private files and hide each | Slow on `/usr`, and wrong for a file made after the scan. Only reasoned about. |
| One overlay, mounted with weak credentials | Copy-up keeps the owner, so credentials that can write the copy can read the original. Only reasoned about. |
| Two overlays | Chosen. |

An overlay reaches its layers with the credentials of its mounter. The inner one is read-only, and
mounted by someone who owns nothing in it and has no capability that overrides a permission. It yields
what any user of the host may read, and that is checked at each access. The outer one is an ordinary
writable overlay above it. `TestHostSecretsCannotBeRead` tries `chmod`, `ln` and `mv` with every
capability, and a secret that appears later.

Files that others may read cannot be told apart by construction. For those the inner overlay has
whiteouts: a list of known places, package tools' settings if they look like they hold a credential,
and `Config.Hide`. A credential in any other world-readable file is visible, as it is to every user of
the host. Private files in `/etc` and dpkg's directory get whiteouts too, so that `useradd` and `apt`
can create their own.

The price:

- The kernel stacks two file systems at most, so the host's `/usr` cannot itself be an overlay.
- Some kernels name a file mapped from nested overlays by its inner path. By the kernel's history this
  began in 6.7. We took it to be fixed in 6.16 and refused such kernels, until no actor would start on
  6.18.44. Now a start maps one file and notes the mount that the kernel shows it on, and the engine puts
  the missing prefix back. Later that file came to lie above the inner overlay, so nothing was noted. `/bin` and `/lib` hid it, being links into `/usr`, until a cut caught
  `/etc/ld.so.cache` mapped and could not be restored. The inner overlay is now known by its device. The actor's own `/proc/self/maps` still says `/bin/cat` for `/usr/bin/cat` there.
- Mounts below a system directory, such as a separate `/usr/local`, are not shown.

## Layout

`/` is the volume itself, so `/app`, `/tmp` and `/dev/shm` keep their inode and device numbers across a
move. The overlays [now do too](device-numbers.md), and for that the whiteouts have moved to the outer one. `/sys/fs/cgroup` is empty, because its layout differs
between hosts and some runtimes keep its files open; a runtime that sizes its heap from there sees the
host's memory.

## Start

A builder, root on the host, assembles the mounts while its child loads in the new namespaces. Go can
only make a user namespace with a full `fork`, so the small builder does that, and not the large worker.

| | ms |
|---|---|
| One start, mean of 20 | 34 |
| 75 at once, until the last | 564 |

These are from the test binary. A start executes the program twice, and the full `stet` binary takes
26 ms to run `stet version`, much of it in package initialisers.

## Wrong guesses

- That a file's device tells whether it has been copied up. It does after a remount, but while the inode
  is cached an overlay keeps the old device. `Locate` now looks in the upper layer.
- That remounting an overlay needs no room. On a volume with no free inode the mount failed, and with no
  free block it silently came up read-only. An actor that had filled its disk could not have been
  restored. A few ballast directories now hold that room.

## Not run

Limits were tested with the memory and pids controllers in version 1 hierarchies. For a host with only
the unified hierarchy, the tests cover the paths and the move into a leaf, but not the limits.
