#!/bin/bash
# An IPython kernel, driven over ZeroMQ as Jupyter does. Its variables must keep their values.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

exec /usr/bin/python3 drive.py
