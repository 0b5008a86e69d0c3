# The reproductions of the bugs of 3e6ac60

There are 178 cases, written against 3e6ac60 or against earlier releases. Each run had six or seven at a time, on 32 cores.
A case that passes does not close its bug's whole kind: each bug's file says what is left, and the README lists what is open.

## At b960b87

One of the developers ran all 178 once, beside the four clusters of [the promise check](promise-check.md), which took the load from 100 to over 1,000. **176 passed, and two failed.**

| Case | What it said | Cause |
|---|---|---|
| `move-stuck-in-last-commit` | The actor took no command for 90 s | [A bug](bugs/calls-wait-for-a-move-without-the-store.md), fixed in ef27f59 |
| `device-numbers` | Its program's next stage had not begun within 30 s. The stage before had its right result | Probably the load. That was not shown |

Both passed when they were run once more on b960b87, to look for the causes; the first then missed the moment that it aims at.

Three fixes followed: check-20, check-21 and that bug's. On ef27f59, which has them, only `move-stuck-in-last-commit`, `exit-stuck-without-store` and `running-but-stuck-without-store` were run. They passed.

## At d6c919e

Someone who wrote none of the product ran all 178 once, at a load of 40 to 585. **177 passed, none failed, and one could not run.**

`restart-with-one-store-down` ended with "only 1 restarts were quick", so that run has no verdict. It judges only restarts that take under 500 ms, and needs 8 of its 20.
The one that it judged caused no failover. It is one of ten cases that should run alone, but all ten shared the machine with other work, and this one with the four clusters of [the promise check](promise-check.md#the-check-at-e2fea18).

It was run once more, on e2fea18 after those clusters had stopped, and passed: no failover in 12 restarts.

No other case was repeated, or run on e2fea18, which then changed drains, calls on a suspended actor, `logs -f` and the Python package.

## Earlier

All 178 passed on 0dbd452 in one run, at a load of up to 330. They had all passed on b619972 too. On 548d0bf, `exit-stuck-without-store` failed: see control-3.
