#!/bin/bash
# Node with worker threads, shared buffers, forked children and an HTTP server under visitors.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec node workers.mjs
