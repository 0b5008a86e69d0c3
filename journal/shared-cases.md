# The reproductions of the bugs of 3e6ac60

All 178 cases that were written against 3e6ac60, or against earlier releases, passed on b619972 in one run, six at a time, at a load of up to 200 on 32 cores.
The 93 of `control`, `fidelity`, `known`, `store` and `streams` ran again on 548d0bf, and 92 passed. `exit-stuck-without-store` failed: see control-3.
The 44 of `control`, `restarts`, `deploy` and `cluster` all passed on b158a5a, three at a time, at a load of 190 to 700.
A case that passes does not close its bug's whole kind: each bug's file says what is left, and the README lists what is open.
