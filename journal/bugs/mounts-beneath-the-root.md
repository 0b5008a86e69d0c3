# A sandbox is misread on a host with mounts beneath its root

**Showed** on Debian's 6.12, 6.18 and 7.3 under QEMU: no actor with a bubblewrap sandbox was saved, for `fill a tmpfs: mknod: operation not permitted`.

**Wrong guesses** were a difference in the kernel's structures, and cgroup v2. A print of the tmpfs's nodes showed `vga_arbiter` and `tty1`: it was the host's `/dev`.

**Cause.** A mount namespace begins with mounts that no process can reach, on which the root lies. A cut went up through as many of those as the actor's own root has, each time
to the first child. The machines' initramfs had left its `/dev` mounted, which so was the first child, and was saved as the sandbox's whole tree.
With another file system left there, the restore succeeded, with the wrong mounts.

**Fix.** The cut follows the mount points that lead to the actor's own root.

**Test.** `TestASandboxIsSavedOnAHostWithMountsBeneathItsRoot` runs a test of a sandbox's tmpfs on such a root, and fails without the fix. Its first form passed without it, as its program used no file after the restore.
