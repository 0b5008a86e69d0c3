# A node that metadata had filled never got its room back

Found by a model that read the budget. A node that is smaller than its peers must log what they accept. Once its disk is full it cannot log the deletions either, so it stayed stuck after the objects were gone.

**Fix** (`glut.go`). A node that has waited for room for 10 s beside a `ready` one has the others read all its groups. If those take under a quarter of its own tables, it gives its metadata up, and rejoins as a new member.
The process ends for that, since Pebble cannot be closed and its open files would keep the room. A start that cannot open the database does the same.

**Not chosen.** Refusing growth by a group's smallest node would let one small disk bound the store. So a disk that is too small for the live metadata waits until some is deleted or moves away.

**Test.** `TestANodeThatMetadataHasFilledRejoinsOnceThatIsDeleted`.
