# Root in an actor could not `su`

**How it showed.** `su daemon -c id`, or `su postgres -c initdb`, gave "Authentication failure" in an actor without an image.

**Cause.** The actor has the host's `/etc/passwd`, whose entries point at `/etc/shadow`, which was hidden. PAM's check of the account then finds no entry, and fails even for root.

| Option | Outcome |
|---|---|
| Show a copy of `/etc/passwd` with `*` for `x` | Not built: it renumbers a file that programs hold open, and `useradd` would keep passwords in it |
| Write `/etc/shadow` to a new volume | Not built: existing actors would lack it, and it would go stale when a later host has more accounts |
| Show the host's file without its hashes | Not built: ages and expiry dates are the host's private data too |
| Make the file from `/etc/passwd` in the mask layer | Chosen. Nothing of the host's file is read but its mode and group |

The file takes the place of the whiteout, in the same turn. Added beside `/etc/hosts`, it would have shifted the inode numbers of the mask's directories between releases. If the operator hides `/etc/passwd`, or the host has no `/etc/shadow`, the whiteout stays.

**Test.** `TestRootBecomesTheHostsAccountsAndSeesNoPassword`. The script that showed the bug failed before and passes now.
