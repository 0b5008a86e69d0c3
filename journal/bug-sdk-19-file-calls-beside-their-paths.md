# sdk-19: an upload and a removal missed their paths

**Found by** an independent tester of the clients.

**How it showed.** An upload succeeded, and left its bytes in `PATH/.stet-write-N`, if a directory was made at that path meanwhile. Removing `link/` emptied the link's target, kept the link and succeeded.

**Cause.** That is what `mv` and `rm -rf` do.

**Fix.** The upload looks for its file in such a directory, removes it and fails. `mv -T` would be shorter, but uploads would then need an `mv` that has it. A removal of a link takes off the slashes first.

**Cost.** None.

**Test.** Both parts of `TestFileCallsKeepToTheirPaths` fail without the fix.
