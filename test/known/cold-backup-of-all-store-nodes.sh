#!/bin/bash
# All store nodes are put back from one cold backup. Nothing recovers, so an acknowledged generation's number is used again.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

stores() { for n in 1 2 3; do stet fault "$1" "store-$n" >/dev/null || broken "$1 store-$n"; done; }
checkpoint() { timeout 20 "$STET" checkpoint a -o json | jq -e .generation; }
up --port 0 --workers 1
{ stet run --name a --interval 0 -- sleep infinity && checkpoint && stet suspend a; } >/dev/null || broken "the actor"
stores kill; cp -a "$STET_DIR"/nodes/store-? "$WORK"; stores start
within 30 stet resume a || broken "the first resumption"
{ stet exec a -- touch acknowledged && acknowledged=$(checkpoint) && stet suspend a >/dev/null; } || broken "the checkpoint"
stores wipe; cp -a "$WORK"/store-? "$STET_DIR/nodes"; stores start
within 30 timeout 20 "$STET" resume a || wrong "a is $(field a state) after the backup was put back: $(field a last_error)"
stet exec a -- test -e acknowledged && broken "the backup was not put back"
next=$(stet exec a -- touch other && checkpoint) || broken "the last checkpoint"
[[ $next -gt $acknowledged && $(field a last_loss) != null ]] || wrong "generation $next follows $acknowledged, which is lost, and last_loss is $(field a last_loss)"
right "the loss is reported, and generation $next is new"
