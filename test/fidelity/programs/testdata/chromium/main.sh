#!/bin/bash
# Headless Chromium on pages that the actor serves itself. One tab keeps its state for the
# whole run, and each lap opens, paints and closes another.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec node browse.mjs
