#!/bin/bash
# SQLite in WAL mode: three writers and a reader, which share locks and a mapped index.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec python3 bank.py
