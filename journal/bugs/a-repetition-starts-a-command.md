# `RunCommand` gave `not_found`, and ran the command

**Found by** an independent tester of [the fix for clients-4](clients-4-an-earlier-command-of-that-name.md).

**How it showed.** A repetition with `started` and no request id, for a command that was gone, got `not_found`. The command had been started again. Stet's own clients always give an id.

**Cause.** The worker started the command first, and compared the times afterwards.

**Fix.** Such a call only looks for its command.

**Test.** `test_a_repetition_without_a_request_id_starts_nothing`, in `TestPackagesAndTheirManuals`, fails without the fix.

**Attempt to break it,** by an independent tester. Its test passes on a cluster, and reading the change found nothing.
