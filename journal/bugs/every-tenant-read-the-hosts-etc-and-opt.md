# Every tenant read the host's /etc and /opt

**Found by** a model that read the manual's limits.

**How it showed.** An actor read any world-readable file there, such as a monitoring agent's settings with its key.

**Cause.** Stet hid a list of known secrets, and showed the rest.

**Fix.** A new root sees a fixed list of `/etc`, and `/opt` only if it is the default tenant's. The setting `show` adds to both. The root itself records that it is new, so older actors and their forks keep what their programs may use.

**Cost.** About 70 more whiteouts at each start on a Debian host. A program whose settings are not on the list needs `show`.

**Left.** The unlisted names are whiteouts, so a name that the host adds to `/etc` shows in running actors until their next restore. An overlay always merges its layers' roots.

**An attempt at that** put the listed names into an opaque subdirectory of the inner overlay, as redirects and metadata copies. In a mount made by hand, a new name stayed hidden. But files lost the host's inode numbers, which restores depend on, and showed three devices. A file that the host appended to kept its old size, and one that it replaced kept its old text. So it trades the leak for wrong answers. A plain copy of the listed files would lose the numbers too, and has not been built.

**A first version** hid `/opt` in a template's copies too. In a tester's case the copy ran, but without the directory that its program worked in. Sharing now counts as the operator's consent.

**Tests.** `TestANewRootSeesOnlyWhatIsListed`, and those of [what the list hid](the-list-hid-what-programs-need.md).
