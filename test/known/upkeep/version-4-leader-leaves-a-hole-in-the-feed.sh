#!/bin/bash
# Owed (controls.md): the feed "begins with the first upgraded leader", and a change of leader "loses and doubles nothing".
# Trigger: the manual's upgrade from 235eed42, workers first. An upgraded controller has led, and then one that is not upgraded yet does.
# Got: an actor that runs under that leader, on an upgraded worker, is never in the feed; another's suspension and resumption are missing. The next record only tells of the gap.
# Cause: version 4 makes no notes, and nothing keeps it from leading once a feed has begun. CONTROL=1 upgrades all controllers first.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/mix.inc"
old_up --port 0 --workers 1 --lease 5s
replace stet worker-1 || broken worker
install stet controller-1; elect controller-1
stet run --name a -- sleep infinity >/dev/null || broken run
has() { stet feed -o json | jq -se "any(.name == \"$1\" and .kind == \"$2\")" >/dev/null; }
within 10 has a running || broken "the feed has not begun"
[[ -z ${CONTROL:-} ]] || { install stet controller-2; install stet controller-3; }
elect controller-2
{ stet run --name b -- sleep infinity && stet suspend a && stet resume a && sleep 3 && stet rm b; } >/dev/null || broken calls
install stet controller-2; install stet controller-3; sleep 8
seen=$(stet feed -o json | jq -r '"\(.cursor):\(.name):\(.kind)"' | xargs)
has b create && has b removed && has a suspend || wrong "the feed is $seen"
right "$seen"
