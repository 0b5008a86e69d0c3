#!/bin/bash
# A file of the host's that an actor has edited and closed has another inode number after a move.
source "$(dirname "$0")/../lib.sh"

up --port 0 --workers 2
stet run --name a -- sleep 600 >/dev/null && stet exec a -- sh -c 'echo "# edited" >>/etc/profile' || broken "no edit"
before=$(stet exec a -- stat -c %i /etc/profile) || broken "no file"
[[ ${CONTROL:-} ]] || stet move a >/dev/null || broken "no move"
after=$(stet exec a -- stat -c %i /etc/profile) || broken "no file"
[[ $after == "$before" ]] || wrong "inode $before is now $after"
right "it is still inode $before"
