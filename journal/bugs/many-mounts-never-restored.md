# Seven sandboxes at once were never restored

**Found by** a model as tester.

**Showed** as `bind "/.stet/135": no space left on device` at every restore of seven bubblewraps with 20 file systems each.

**Cause.** The kernel counts each mount that waits to be attached as a mount namespace, against the actor's limit of 128.

**Fix.** A restore lifts the actor's limits on namespaces, and sets them again at its end. Attaching each mount before the next is cloned was rejected: an actor at its limit would still lack one, and open files need such clones too.

**Cost.** Two more batches of calls in the restore of an actor that has sandboxes.

**Test.** `TestMounts/crowded` failed without it. It also checks that the limit is back.
