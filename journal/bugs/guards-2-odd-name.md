# guards-2: one file name kept a worker from starting

**Cause.** The cache of host builds kept each under the path that the actor had given it. `fs.WalkDir` refuses a name that is not UTF-8, and any error in the walk was fatal.

**Fix.** A build is `HASH/build`. Only a restore that carries it makes a link at its path, through `os.Root`, in a tree of that path's own, so no name is too long or in another's way. The walk at the start goes by bytes, drops what it cannot use, and still recognises the copies that 3e6ac60 left, which running actors may hold.

**Cost.** None measured.

**Test.** `TestAnyNameIsCarriedAndSurvivesARestart` and `TestNoEntryKeepsTheCacheFromOpening`. They use the new internal calls, so they were not run on the old code. `odd-name-bricks-worker.sh` failed on 3e6ac60 and passes.

**Attempt to break it.** A second look ran both tests against the cache of 3e6ac60, with the calls adapted. Both fail there, in `OpenCache`. The case passes.
