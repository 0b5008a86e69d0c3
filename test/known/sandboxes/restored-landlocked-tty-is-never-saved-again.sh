#!/bin/bash
# Promise: a restored actor can be saved as before. A session leader opens /dev/tty, and then enters a Landlock domain that denies IOCTL_DEV.
# One move works, and every later checkpoint fails with "TIOCGDEV: permission denied". CONTROL=1 has no move.
# Cause: fds.openTerminals has the leader open /dev/tty when it is already restricted, so the description loses its right to ioctl.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/sandbox.inc"
start <<'PY'
os.setsid(); master, slave = os.openpty(); fcntl.ioctl(slave, 0x540E, 0); tty = os.open("/dev/tty", 2)
landlock(0x8000); pause(); expect(attempt(fcntl.ioctl, tty, 0x5413, bytes(8)), bytes(8))
PY
[[ ${CONTROL:-} ]] || stet move a >/dev/null || broken move
out=$(stet checkpoint a 2>&1) || wrong "$out"
verdict "ioctl on /dev/tty"
