#!/bin/bash
# All store nodes are put back from one cold backup, and the controllers lose their disks. Nothing recovers and nobody remembers, so an acknowledged generation's number is used again.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

all() { for n in 1 2 3; do stet fault "$2" "$1-$n" >/dev/null || broken "$2 $1-$n"; done; }
stores() { all store "$1"; }
controllers() { all controller "$1"; }
checkpoint() { timeout 20 "$STET" checkpoint a -o json | jq -e .generation; }
up --port 0 --workers 1
{ stet run --name a --interval 0 -- sleep infinity && checkpoint && stet suspend a; } >/dev/null || broken "the actor"
stores kill; cp -a "$STET_DIR"/nodes/store-? "$WORK"; stores start
within 30 stet resume a || broken "the first resumption"
{ stet exec a -- touch acknowledged && acknowledged=$(checkpoint) && stet suspend a >/dev/null; } || broken "the checkpoint"
controllers wipe; stores wipe; cp -a "$WORK"/store-? "$STET_DIR/nodes"; stores start; controllers start
within 30 timeout 20 "$STET" resume a || wrong "a is $(field a state) after the backup was put back: $(field a last_error)"
stet exec a -- test -e acknowledged && broken "the backup was not put back"
next=$(stet exec a -- touch other && checkpoint) || broken "the last checkpoint"
[[ $next -gt $acknowledged && $(field a last_loss) != null ]] || wrong "generation $next follows $acknowledged, which is lost, and last_loss is $(field a last_loss)"
right "the loss is reported, and generation $next is new"
