# E2B's sandboxes from ordinary images ran no command

**Found by** a tester of 8923e9d7. With `WORKDIR /root` and no `USER`, every command failed to enter its directory. With `USER nobody`, every one failed for want of a home. With other images, a command could no longer write where it began.

**Cause.** The [attempt to follow an image's user and directory](e2b-ignores-the-images-user-and-directory.md) took each without the other: root's directory for `user`, or a user without a home for a sandbox that begins in one.

**Fix.** That change is taken back whole, with its two fields of `Image`, which no release has had.

**Cost.** The earlier bug is open again.

**Test.** `testNoImagesUserOrDirectoryBarsCommands`.
