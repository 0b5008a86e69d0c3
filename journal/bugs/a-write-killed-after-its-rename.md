# A write that was killed after its rename was made twice

**Found by** the author of [the fix for record-2](record-2-write-called-off-after-its-rename.md).

**How it showed.** An upload's script was killed between its rename and its exit. The call failed, and its repetition replaced a later write.

**Cause.** The past of an actor has code 137 both for a script that was hung up and for one that was killed. The controller took either for one that had changed nothing.

**Fix.** A script renames only after the end of its input. A command's notes now have that end before the command can read it, and the past says if a kill or removal came after it.
Such a write is not made again. The call and its repetitions fail with `aborted`, and say that the file may have been replaced. One that was killed sooner is repeated as before.

**Cost.** One note for each input that is closed. 3e6ac60 passes over both the note's field and the further record of the past, so a script that one of its workers has dropped is still repeated.

**Not chosen.** Telling success from failure by whether the temporary file is still there. The actor may have removed it, or the script may not have made it yet.

**Tests.** `TestAWriteThatIsKilledAfterItsRenameIsNotMadeAgain` fails without the fix. `TestThePastSaysWhetherAHangUpCameAfterTheInputsEnd` has a hang-up by the next worker.

**Attempt to break it,** by an independent tester. It held. A write that was killed after its rename gave `aborted` each time that it was repeated: at once, while suspended, after the resumption and after a failover. The later write stood.
One that was killed in the middle of its input also gave `aborted`, and its repetition wrote the file. Its temporary file stayed. Uploads went on through a move, a restart of the worker and a rolling upgrade from 3e6ac60.
