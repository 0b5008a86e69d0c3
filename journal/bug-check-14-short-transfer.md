# check-14: short transfers on an overloaded machine

**How it showed.** At a load of up to 750, the `holding` actor reported "a transfer was cut short" once with seed 11503 and twice with 11506. The counts were true, and no byte was lost or wrong.

| Seed | At | Writes, of 3 | What the records and the worker's log show | Cause |
|---|---|---|---|---|
| 11503 | 3m58s | 3 | A planned restart of its worker. The new lease came 5.5 s later. All its actors were then thawed, and this one had stood still for 1.7 s | The fence |
| 11506 | 4m17s | 3 | The same, with 5.8 s and 3.0 s | The fence |
| 11506 | 10m56s | 1 | No fault within a minute, no late renewal, no thaw and no long pause. The actor stood still for 273 ms, two of its neighbours for 126 and 113 ms. The cut of that time reported a pause of 39 ms | **Not found** |

**The first two** are [check-11](bug-check-11-a-freeze-shortens-transfers.md). With its limits on, the checker rightly excuses no planned restart. With them off, as in `go test`, it excuses both.
`TestKnownAFenceShortensATransfer` now shows it, and passes without the freeze.

**The third is open, and has no test,** since nothing has brought it back. It also breaks the rule with the limits off. It is the only such case in nine runs at that load, with 5,535 generations of this actor.
A stop that was given up may be the cause, but nothing shows that: a failed stop is not logged, and the witness does not say which of its transfers ended.

**What failed to show it.** A program with 6 or 12 long writes to pipes, Unix streams and TCP connections shared two processors with its tracer, at a load of about 200.
It went through 3,049 stops with random limits and daring, of which 2,518 failed, and 260 cuts. No write ended short. Reading the stop, its rescue, the sequel and the injected calls found no way either.

No rule and no product code has changed.
