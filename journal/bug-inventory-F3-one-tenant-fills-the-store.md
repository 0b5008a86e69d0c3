# Inventory F3: one tenant's live data can fill the store (open)

**How it showed.** By reading, and then in `test/known/one-tenant-fills-the-store.sh`. `--stored` refuses new actors, images and labels, but a tenant's running actors can grow until nobody's checkpoints have room.

**Cause.** A quota stops no routine checkpoint, however full the store is. The manual promises that.

**What was tried.** 0ed193a refused the checkpoints of a tenant beyond `--stored` while the store was 85% full. It worked for its test, and was undone: it broke that promise for actors that did not grow at all,
while the store still had room, and it did nothing against a tenant without a quota, or one that suspends or moves its actors.

**Left to try.** Have the store's last room go to the smallest actors first, as a worker's disk does, whatever their quotas.
