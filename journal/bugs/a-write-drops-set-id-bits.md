# An upload dropped the set-id bits of the file that it replaced

**Found by** an independent tester of the clients.

**How it showed.** A file of mode 6755 had 755 after a `PUT`.

**Cause.** The script gave the new file its mode and then filled it. A write clears those bits, also for root in a user namespace.

**Fix.** If the old file has such a bit, the script sets the mode again before the rename. It does so only if the new file has the same owner and group, so that no program comes to run as its uploader.
The request's key is still made from the old text.

**Cost.** Three more processes, for such a file only.

**Test.** `TestCommandsAndFileCallsTakeEffectOnce` writes to a file of mode 6750, and fails without the fix.

**Attempt to break it,** by an independent tester. It held for eight modes and two owners, through a link, and with metadata or gzip.
With mode 6750 the changed test no longer checks the first `chmod`. `test_a_write_lands_where_a_shell_would_put_it` does, with mode 640.
