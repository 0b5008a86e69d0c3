# A volume took the reserve of a store on its disk

**Found by** a tester of the operator's tools.

**How it showed.** A local cluster had a disk of 2.5 GB. One actor wrote until `ENOSPC`, which came with 177 MiB free. A small actor was then unsaved for over a minute.

**Cause.** The largest volume left a quarter of the workers' room, which was less than the store's reserve. Store nodes read the accounts under `shared-disk`, but kept none.

**Fix.** A store node publishes its reserve there, and the largest volume leaves that and a quarter of the rest. The account claims endless spare room, as a store node of the previous release takes it for a worker's and would shed history.

**Tried.** Leaving only the greater of the two. The small actor was saved, but with 254 MiB free, where no upload of over 1 MiB fits.

**Cost.** With `shared-disk`, the largest volume gets about 200 to 260 MiB less, and each store node writes a small file every 2 s.

**Limit.** A spill of changed pages does not know of the reserve.

**Tests.** `TestTheLargestVolumeLeavesTheReserveOfAStoreOnItsDisk`, `TestAStoreTellsTheWorkersOnItsDiskOfItsReserve`.
