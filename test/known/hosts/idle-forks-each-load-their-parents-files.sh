#!/bin/bash
# Forks share their parent's data in the store, and a built template's actors share one copy on a worker.
# But each fork writes all of its parent's files to its worker's disk, even if it reads none: host/volume loads every block that is not an image's.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
stet run --name parent -- sleep infinity >/dev/null || broken "no actor"
stet exec parent -- sh -c 'head -c 30M /dev/urandom >tools' || broken "no file"
stet suspend parent >/dev/null || broken "no suspension"
used() { du -xsm "$STET_DIR/nodes/worker-1/actors" 2>/dev/null | cut -f1; }
before=$(used)
for n in 1 2 3; do stet fork parent "copy-$n" >/dev/null || broken "no fork"; done
grown() { (($(used) - before >= 75)); }
within 60 grown && wrong "three idle forks of 30 MiB take $(($(used) - before)) MiB of their worker's disk"
right "three idle forks take $(($(used) - before)) MiB of their worker's disk"
