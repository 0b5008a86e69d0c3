# Every tenant read the host's /etc and /opt

**Found by** a model that read the manual's limits.

**How it showed.** An actor read any world-readable file there, such as a monitoring agent's settings with its key.

**Cause.** Stet hid a list of known secrets, and showed the rest.

**Fix.** A new root sees a fixed list of `/etc`, and `/opt` only if it is the default tenant's. The setting `show` adds to both. The root itself records that it is new, so older actors and their forks keep what their programs may use.

**Cost.** About 70 more whiteouts at each start on a Debian host. A program whose settings are not on the list needs `show`.

**Left.** The unlisted names are whiteouts, so a name that the host adds to `/etc` shows in running actors until their next restore. An overlay always merges its layers' roots.

**An attempt at that** put the listed names into an opaque subdirectory of the inner overlay, as redirects and metadata copies. In a mount made by hand, a new name stayed hidden. But files lost the host's inode numbers, which restores depend on, and showed three devices. A file that the host appended to kept its old size, and one that it replaced kept its old text. So it trades the leak for wrong answers.

**A second attempt** put a plain copy of the listed files on a tmpfs under the inner overlay, at each start. The new name stayed hidden, and the tests of `sandbox`, `fileref` and `sqlite` passed. It was not kept:

- It copied 1,045 entries and 1.9 MB for each start, trial and failover, in 35 ms on a heavily loaded machine.
- A restore looks for a changed file's source by the host's inode numbers (`sources.go`), which the copy lacks. So after the move of an actor that held a changed `/etc/services` open, `/etc/passwd` had another number. Without the copy it keeps its own. A chance match with a host's number would name the wrong source.
- A running actor would keep an old `ld.so.cache`, `alternatives` and certificates beside a `/usr` that the host upgrades.

One copy for each worker would end the first cost, and could end the second if `sources.go` and `renumber` looked at it. It was not built: the third grows with the worker's age, and workers of one image would no longer agree on the numbers.

**A first version** hid `/opt` in a template's copies too. In a tester's case the copy ran, but without the directory that its program worked in. Sharing now counts as the operator's consent.

**Tests.** `TestANewRootSeesOnlyWhatIsListed`, and those of [what the list hid](the-list-hid-what-programs-need.md).
