#!/bin/bash
# What an agent's harness does: asyncio with many subprocesses, timeouts that kill them,
# short local connections, and a lasting connection to a model's server.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec python3 harness.py
