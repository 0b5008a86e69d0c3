# guards-18: the quota `--stored` could be passed without limit

**Showed:** after a fork and the parent's removal, 161 MiB counted as 12 KiB. And a label through `/run/stet/socket` was granted beyond the quota.

**Cause:** only the keys of listed actors were added up. The worker granted its actors' own labels without asking.

**Fix:** a measure also adds the objects of each actor's removed ancestors, once for each tenant, up to the first living one. A worker asks the leader (`AdmitLabel`) before it grants such a label, and answers a refusal with 403 after a second.

**Cost:** a measure reads each of the tenant's heads. A label from inside takes a call to the leader. A removed template counts in full for each tenant that has forks of it.

**Left:** so that an outage of the controllers takes nothing from a running actor, the label is granted if none leads for 3 s, if the measure fails or takes over 20 s, or if the leader is of the release before.

**Tests:** `TestAForkAnswersForItsRemovedAncestors`, `TestWhatAForkKeepsOfARemovedActorCountsAsStored`, and the actor's own label in `TestQuotasAndSharedActors`.

**Attempt to break it.** A second look read the measure for chains and cycles of removed ancestors, and reran both cases. Running actors could still pass the quota until the store was full: see [F3](inventory-F3-one-tenant-fills-the-store.md).
