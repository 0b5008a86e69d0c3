#!/bin/bash
# The store outlives damage that its peers can mend.
# Trigger: on two nodes one bit turns in the tail (index or footer) of the newest table; both are scrubbed at once, as a minute after a common start. CONTROL=1: one node.
# Cause: that table spans the node's own records, so the mending run cannot read them, and run.go sets all aside without asking whether the store can spare it.
source "$(dirname "$0")/../lib.sh"; source "$(dirname "$0")/store.inc"
form 3
s3 1 'k/[1-300]' -Z -X PUT -d v >/dev/null 2>&1
bad="1 2"; [[ ${CONTROL:-} ]] && bad=1
for i in $bad; do stops $i; store $i; within 30 ready 3 || broken restart; done
sleep 1
for i in $bad; do python3 - $WORK/disk-$i/d/meta <<'P' || broken flip
import glob,os,sys
f=max(glob.glob(sys.argv[1]+'/*.sst')); at=os.path.getsize(f)-30
d=os.open(f,os.O_RDWR); os.pwrite(d,bytes([os.pread(d,1,at)[0]^4]),at)
P
done
for i in $bad; do stet node scrub store-$i & done; wait
sleep 3
within 12 s3 3 k/1 -m 4 && right "it serves"
wrong "nothing is served: $(grep -h aside $WORK/store-*.log | cut -c43-200 | paste -sd';')"
