#!/bin/bash
# As chromium, but with the browser's own sandbox, which root cannot have.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

install -d -o nobody /home/nobody
chmod 755 /app
HOME=/home/nobody setpriv --reuid nobody --regid nogroup --clear-groups node browse.mjs
