# The reproductions of the bugs of 3e6ac60

All 178 cases that were written against 3e6ac60, or against earlier releases, passed on 0dbd452 in one run, seven at a time, at a load of up to 330 on 32 cores. One change of the product followed: check-16.
They had all passed on b619972 too. On 548d0bf, `exit-stuck-without-store` failed: see control-3.
A case that passes does not close its bug's whole kind: each bug's file says what is left, and the README lists what is open.
