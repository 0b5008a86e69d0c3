# ADD gave its destination away

**Found by.** A tester of 13a1cdef.

**How it showed.** `ADD files.tgz /etc/` of an archive with the entry `./` gave `/etc` the owner and mode of the packer's directory. An unprivileged user then replaced `/etc/passwd`.

**Cause.** That entry was applied like any other.

**Fix.** It is skipped, as by BuildKit.

**Cost.** None.

**Test.** `TestAnArchivesOwnTopLeavesItsDestinationAsItIs`.
