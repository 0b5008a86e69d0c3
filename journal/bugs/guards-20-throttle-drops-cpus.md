# A cut that chased forks removed `--cpus`

**Cause.** The limit, a boost and a throttle each wrote the group's quota. The throttle's release wrote "no limit". Under a limit's shorter period the throttle also left five times what it should.

**Fix.** The group keeps all three, and writes the quota and period that follow from them.

**Test.** `TestALimitOnProcessorsOutlastsBoostsAndThrottles`, which fails with the old release of a throttle.

**Attempt to break it.** A second look read every writer of the quota, and ran the test five times on two busy cores. It found nothing.
