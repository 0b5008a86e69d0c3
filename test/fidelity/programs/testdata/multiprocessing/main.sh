#!/bin/bash
# Python's multiprocessing: pools of each start method, a manager, locks and shared memory.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec python3 pools.py
