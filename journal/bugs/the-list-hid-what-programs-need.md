# The list of /etc and /opt hid what programs need

**Found by** a model as tester. Both are regressions of [that list](every-tenant-read-the-hosts-etc-and-opt.md).

**How it showed.** A tenant imported the backup of a template's copy, and its program ran on with an empty `/opt`. And `pg_virtualenv`, `service` and packages' own scripts failed: dpkg listed the host's packages, but their settings were hidden.

**Cause.** The view of `/opt` went by the tenant of the actor's first name, which an import replaces. No list written by hand has every package's directory.

**Fix.** The root itself records that it sees `/opt`. The rule by names still holds beside that: deleting it took `/opt` from the copies of templates that had been made before, as a second tester found. A new root gets copies of the unlisted settings whose MD5 is the one in dpkg's database, and of their packages' directories.

**Rejected.** Showing those files and not copying them: an operator who later writes a key into one would show it to every running actor. Copying them at each start would lengthen each failover.

**Cost.** On a Debian host with PostgreSQL and Chromium, a new actor has 78 more files, of 316 KiB. The median of nine `run`s on a loaded machine was 325 and 312 ms, alternating with 397 and 240 before. Restores are unchanged. A host with rpm gets no copies, as its database cannot be read without SQLite.

**Tests.** `TestARootThatHasSeenOptKeepsIt`, `TestANewRootHasTheUnchangedSettingsOfPackages`.
