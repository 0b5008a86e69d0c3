#!/bin/bash
# Promise (fidelity.md): once a process sets a new RLIMIT_CPU, that counts from the last restore, so it never comes early.
# Trigger: a worker gives each job 3 s beyond its clock, which it reads by a system call. Each job takes 2.2 s. It is moved between two jobs. CONTROL=1: no move.
# Seen: SIGXCPU ends it after 0.8 s of the second job. Cause: processorLimit.stands (engine/cpulimit.go) takes an equal limit for the old one.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 2
stet run --name a -- python3 -uc '
import ctypes, os, resource, time
def clock(t=(ctypes.c_long * 2)()): ctypes.CDLL(None).syscall(228, 2, t); return t[0] + t[1] / 1e9
for job in 1, 2:
    resource.setrlimit(resource.RLIMIT_CPU, (int(began := clock()) + 3, -1))
    while clock() < began + 2.2: pass
    print("done", job)
    while not os.path.exists("go"): time.sleep(.2)' >/dev/null || broken run
first() { stet logs a | grep -q "done 1"; }; exited() { [[ $(field a state) == exited ]]; }
within 60 first || broken "no first job"
[[ ${CONTROL:-} ]] || stet move a >/dev/null || broken move
stet exec a -- touch go; within 60 exited || broken "no end"
(($(field a exit_code))) && wrong "it has exited with $(field a exit_code)"
right "both jobs are done"
