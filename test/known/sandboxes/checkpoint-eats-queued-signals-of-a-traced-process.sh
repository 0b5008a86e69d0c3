#!/bin/bash
# Promise: a checkpoint does not harm the actor. A debugger holds its child at a real-time signal, and more of that signal are queued (values 1 to 4).
# Each checkpoint, with no restore, destroys the next one and appends an empty one. CONTROL=1 takes no checkpoint.
# Cause: loan.queueRealTime puts its stand-in at the END of the queue, so the thread takes a real one in its place.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"
start <<'PY'
r, w = os.pipe()
if not (c := os.fork()):
    while True: signal.pause()
time.sleep(.3); call(101, 0x4206, c, 0, 0)
for v in 1, 2, 3, 4:
    call(297, c, c, 40, struct.pack("iii4xiiq96x", 40, 0, -1, os.getpid(), 0, v))  # pthread_sigqueue
    if v == 1: os.waitpid(c, 0)
pause()
got, info = [], ctypes.create_string_buffer(128)
for n in range(4):
    if n: call(101, 7, c, 0, 0), os.waitpid(c, 0)
    call(101, 0x4202, c, 0, info), got.append(struct.unpack_from("q", info, 24)[0])
expect(got, [1, 2, 3, 4])
PY
[[ ${CONTROL:-} ]] || { save; save; }
verdict "the values of four queued signals"
