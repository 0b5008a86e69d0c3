# E2B's commands ignored an image's user and directory

**Found by** a tester of d18bb8b5, and again of 13a1cdef. In a sandbox from an image with `USER dev` and `WORKDIR /project`, a command ran as `user` in `/home/user`, and could not write to the project.

**Cause.** Only a built template passed those on. The API told nothing of an image's configuration.

**Fix.** `GetImage` gives both, and a new sandbox keeps them as it does a template's. Sandboxes that exist stay as they are.

**Cost.** Two fields in the API, and one more call to create a sandbox from an image. `GetImage` reads the store once more for an encrypted one. A program that counted on `user` with such an image must name it.

**Test.** `testAnImagesUserAndDirectory`.
