# A file in a tmpfs or a memfd lost its capabilities

**Found by** a model as tester. After a restore, what `setcap` had given such a file was gone.

**Cause.** Of the attributes of a file that a restore makes anew, a cut saved only ACLs and `user.` ones.

**Fix.** It saves `security.capability` too, with its root as the actor numbers it, and keeps it through the restore's `chown` and `ftruncate`.
An earlier release would write that id untranslated, so it is saved under a name that those take for an unknown ACL, and pass over.

**Cost.** Two calls in a restore for each object of shared memory.

**Test.** `TestFiles/privileged` failed before.
