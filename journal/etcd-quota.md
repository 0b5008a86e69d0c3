# Etcd's quota

When a member's file reaches its quota, etcd raises an alarm and refuses puts and lease grants until somebody clears it. No leader is elected, and no failover is recorded.
Two things fill it. History: 10,000 revisions were kept, of up to 256 KiB each, and compacted every five minutes; an outside etcd was never compacted. And live data: 16,000 actors with the largest environment.

| Etcd | What was chosen | What was not |
|---|---|---|
| Embedded | No quota, and compaction every 30 s. Nothing reads old revisions, and freed pages are used again, so the file follows the live data. | A larger quota only moves the stop. Defragmenting pauses a member, for disk that is not needed back. |
| Outside | From half the quota the leader compacts, from 90% it defragments, and it clears the alarm. With no leader, every controller does. From 70% of live data, new actors are refused. | Compacting at all times, which would break the watches of its other users. |
