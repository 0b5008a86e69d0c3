# `doctor` passed a host on which no actor starts

**How it showed.** With `/usr` and `/etc` on overlays, as in a container, on Linux 7.3: every check was ok, and every `run` without an image failed with `invalid argument`.

**Cause.** `doctor` tested for an overlay by proxy: it mapped the owners of `/usr` and `/etc`, which older kernels refuse on one. Linux 7.3 allows that. What fails is the kernel's limit of two stacked file systems, both of which Stet uses. Nor were `/opt` and the other system directories checked at all.

| Option | Outcome |
|---|---|
| Compare `statfs` with the overlay's magic number | Not built: another proxy, which misses eCryptfs and FUSE with passthrough |
| Start a real sandbox | Not built: it needs a volume and cgroups, and makes the pool of device numbers, where `doctor` is to leave the host as it was |
| Run actors with one overlay | Not built: the inner one is what keeps the host's private files from the actor's root |
| Stack two overlays on each system directory, in a mount namespace that is thrown away | Chosen. All of `doctor`'s tests take 0.2 s |

The check of mapped owners now covers the same list. A worker on such a host still starts, since it can run images.

**Test.** `TestASystemDirectoryOnAnOverlayIsNamed`. The script that showed the bug failed before and passes now.
