#!/bin/sh
# Interrupts its caller, and waits to be ended.
kill -INT "$PPID"
exec sleep 60
