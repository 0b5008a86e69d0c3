# `hide` was ignored for a system directory, and links were not followed

**How it showed.** `hide-ignored.sh` read a file in a hidden `/opt`, and the password that `/etc/pip.conf` linked to.

**Cause.** A path was hidden by a whiteout below a system directory. One that was such a directory, or above one, was dropped. The survey of secrets hid a link and not its target. A path whose parent was missing got nothing.

**Fix.** An empty directory takes the place of a system directory that is hidden whole. Every path is hidden with each step of the links that it leads through. The first missing parent gets the whiteout.

**Cost.** Actors that relied on a directory which was listed in `hide` no longer see it. Links *inside* a hidden directory are not followed, as they often lead to ordinary programs.

**Test.** `TestWhatIsHiddenStaysSo` fails without any one of the three. The case passes.

**Attempt to break it.** A second look found that a path in `hide` was resolved before its links were followed. So only a link's target was hidden, and not its own name, where a file may come to be.
Both now are, and the test fails without that. The case passes again.
