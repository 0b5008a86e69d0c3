# A sandbox of 1,200 processes stayed unsaved

**Showed as** no checkpoint after 60 s on a loaded machine. It had two causes. The runs are of 1,200 `sleep`, on 8 cores at a load of 50 to 140.

**Pauses were given up again and again,** in a plain actor too. The processes have 56 MiB of private pages in files' mappings, which only a pause finds, so the first is given up and leaves them to a round.
The pacer weighed them as if the whole allowance of 48 MiB were ready, found the pause short, and ran no round. But only a third of that is made ready, so the next pause was given up as well.
Of six checkpoints, four took five attempts and two failed. Now a pause that was given up is always followed by a round, and all eight runs took two attempts.
To weigh with the third would also have worked, by reading, but would slow hot actors whose pauses pass. `TestAPauseThatWasGivenUpIsFollowedByARound` covers the pacer's rule alone.

**Its trial restore took about as long as a trial may,** which is 20 s at first. Each process made some 26 stops to join its namespaces, one process after the other. Init then opened each one's root and working directory.
Now the joins are one batch, processes make them side by side, and the worker hands over the directories.

| Restore, s; alternating runs at a load of 90 | |
|---|---|
| Before | 12.6, 16.0 |
| After | 7.9, 8.3 |
| Without a sandbox | 3.4 |

The three changes were not timed apart, and no test times them; `BenchmarkPause` has the case. On a local cluster at a load of 98 the first checkpoint took 23 s, of which 12.5 were the trial.

**Left.** Init still opens each process's mapped files, which is most of the difference. The first cut spends about 8 s on meeting and arming the processes in batches.

## `TestMounts/crowded`

With 140 file systems it had once taken over a minute. That did not recur: it took 6.5 s alone, 7.6 s in its suite at a load of 60, and 24 s at 110.
Each real tmpfs takes a turn at the machine's lock on device numbers when it is mounted, and another, alone, at each restore. The suite's 1,262 such turns waited 2 ms each. The minute would need 200 ms each, so a contended lock is the likely cause, and is not shown.
[A tmpfs on the volume](../tmpfs-on-the-volume.md) takes no turn, and the same runs took 4.7, 6.6 and 14 s. The test has its 140 file systems again, of each kind.
