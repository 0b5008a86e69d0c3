# An image's hard links to a symbolic link become separate links (open)

An independent tester gave the lead.

**Shows:** in the actor, each name has a link count of 1. Both lead to the right target.

**Cause:** the unpacked tree has one inode for both, so they are parted when `mke2fs -d` copies it into the image's file system.

**Why it is open:** no fix was built. It would have to edit the finished file system with `debugfs`, on the path of every image. The manual names the exception.

**Test:** `test/known/hard-links-to-a-symbolic-link.sh`.
