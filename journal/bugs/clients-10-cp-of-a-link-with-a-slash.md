# clients-10: `cp NAME:link/` copied only the link

**Found by** an independent tester of the clients.

**How it showed.** `stet cp a:latest/ out`, where `latest` leads to a directory, succeeded and left a dangling link.

**Cause.** The last slash was dropped on the way to `tar`. A copy into an actor has always followed such a link.

**Fix.** `tar` gets `./latest/.`. As with `cp -r`, a source that ends in a slash and is no directory is now an error.

**Test.** `TestCopy` fails without the fix.

**Attempt to break it,** by an independent tester. The case passes. 18 ways to write a source, each with three destinations, were compared with 3e6ac60: hard links, modes and times were the same. The slash changed only what is described above.
