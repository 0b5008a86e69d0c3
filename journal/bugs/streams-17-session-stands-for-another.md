# A session stood for another command

**How it showed.** A command that differed after its first KiB, or in `-e` or `-w`, got the first one's output and exit code.

**Cause.** Only the abridged arguments were compared.

**Fix.** A command keeps a hash of its arguments, environment, directory and user. `TERM` is left out, since `exec -t` sets it.

**Cost.** A field in the notes. A command that an earlier release has started is compared as before.

**Tests.** `TestASessionStandsOnlyForTheSameCommand`, which fails without the fix. The case passes.

**Attempt to break it.** A second look read the fix and ran the case again. It passes, and nothing was found.
