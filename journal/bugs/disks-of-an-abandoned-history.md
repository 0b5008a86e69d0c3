# Disks from a history that was given up beat those that were kept

Found by a model as tester, on local clusters.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A backup was recovered and used. One node then started on its original, and the two sound ones set their metadata aside. | The original had seen higher stamps of them than the recovered history had reached. | A recovery has every member's stamp *leap*, by the clock. A witness accepts a stamp that has leapt past its sighting, and the others refute the original. | `TestAnOriginalDiskDoesNotRefuteARecoveredBackup` |
| Two disks that a recovery had written off came back while the third was down, and served. | Their anchors still vouched for them. | A node removes the anchors of its roster's former members. Such a disk then waits for all its fellows, and learns its fate. | `TestDisksThatWereWrittenOffServeNobody` |
| A node that had joined after a backup made all three restored nodes set their metadata aside. | One witness's word was enough. | A disk that knows itself for a copy gives way only if originals have all its groups. Otherwise it waits, and says to start the witness empty. | `TestANodeThatJoinedLaterDoesNotSpoilABackup` |

**Not chosen.** Leaping when a node adopts a recovered roster needs no new call. But an old disk hears that roster too, and would leap further.

**Cost.** A single copy whose groups' other nodes are down waits for them before it rejoins. Nodes of version 5 do not leap, and judge as before.

**Left.** A disk that was written off while its machine stayed up, and whose successor ran on another machine, still has its anchor. Nothing reaches that machine: two such disks are a majority that has heard of no recovery, and to make them wait for the third would stop every store whose nodes restart while one is down. Two recoveries from one backup are told apart only by the clock.
