# E2B's commands ignore an image's user and directory

**Found by** a tester of d18bb8b5, and again of 13a1cdef. In a sandbox from an image with `USER dev` and `WORKDIR /project`, a command ran as `user` in `/home/user`, and could not write to the project.

**Cause.** Only a built template passes those on. The API tells nothing of an image's configuration.

**Tried, and taken back.** `GetImage` gave both, and a new sandbox kept them as it does a template's. [That broke ordinary images](e2b-image-runs-no-command.md), which was worse.
A fix must choose a user for an image that names only a directory, and a directory for a user without a home, and each choice changes programs that work today.

**Open.** A call can name its user and directory, and a built template passes both on.

**Test.** `TestKnownASandboxIgnoresItsImagesUserAndDirectory`.
