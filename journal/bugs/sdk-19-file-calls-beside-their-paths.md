# sdk-19: an upload and a removal missed their paths

**Found by** an independent tester of the clients.

**How it showed.** An upload succeeded, and left its bytes in `PATH/.stet-write-N`, if a directory was made at that path meanwhile. Removing `link/` emptied the link's target, kept the link and succeeded.

**Cause.** That is what `mv` and `rm -rf` do.

**Fix.** The upload looks for its file in such a directory, removes it and fails. `mv -T` would be shorter, but uploads would then need an `mv` that has it. A removal of a link takes off the slashes first.

**Cost.** None.

**Test.** Both parts of `TestFileCallsKeepToTheirPaths` fail without the fix.

**Attempt to break it,** by an independent tester. It held. Uploads were refused, and left nothing, when a directory or a link to one appeared at the path. Of 17 forms of path, such as `link///`, `~/link/`, `link/.` and a dangling link, no removal took more than it named.
