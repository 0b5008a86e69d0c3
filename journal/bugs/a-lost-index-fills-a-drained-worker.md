# A loss of the index filled a drained worker

Found by a model as tester. After a drain the controllers lost their disks. New actors then started on the drained worker, and lost work when it was switched off.

Cordons were only in the index, and the first answer of the new leader ended the worker's. Each renewal now has the cordon that the worker keeps to, and a leader with no record of that worker takes it over.
The report has the same number, but comes too late: a first renewal has no report. A worker that restarts while there is no index forgets its cordon too.

Test: `TestADrainedWorkerStaysSoAfterTheIndexIsLost`.
