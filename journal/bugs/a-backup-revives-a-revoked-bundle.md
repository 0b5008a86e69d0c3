# A backup and empty controllers revive a revoked bundle

**Found by** a tester of the operator's tools. **Open.**

**How it showed.** An admin's bundle was revoked after a backup of the store. The backup was put back, and the controllers started on empty disks. The bundle ran `exec` again. With the controllers' disks it stayed revoked.

**Cause.** Only controllers write the list back, in `revocation.Lists.Watch`. Workers and gateways keep it too, but nobody asks them.

**Option.** Controllers could merge the other nodes' lists. One worker that has been broken into could then revoke every admin and controller. So entries would need a signature first, which changes the stored list. That has not been built. The manual's steps for a backup now say to revoke again.

**Test.** `TestKnownABackupAndEmptyControllersReviveARevokedBundle`.
