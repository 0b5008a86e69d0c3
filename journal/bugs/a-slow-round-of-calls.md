# A round of calls took 70 s under a leader of version 4

**Found by** a model as tester, during an upgrade. The same round took 7 to 43 s under a leader of version 5.

**Cause.** Timed one by one on that mix of releases, `export` and `restart` took 30 s each, twice, and no other call took 3 s. Version 4 knows neither. A client repeats a call that gets HTTP's 404 for its 30 s, since another controller may know it, and then says to upgrade them.

So nothing hangs, and nothing was changed.
