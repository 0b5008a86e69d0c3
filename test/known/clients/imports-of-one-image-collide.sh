#!/bin/bash
# An export "needs nothing of its cluster", and an import leaves a running actor or none. No fault.
# Backups of four actors with one image are imported side by side into a cluster that lacks it. CONTROL=1 imports them in turn.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 2
cd "$WORK" || broken "cd"
mkdir -p root/bin; cp "$(command -v busybox)" root/bin/; head -c 30000000 /dev/urandom >root/data
for lib in $(ldd root/bin/busybox 2>/dev/null | grep -o '/[^ ]*'); do cp --parents "$lib" root; done
tar -cf layer.tar -C root .
echo '{"architecture":"amd64","os":"linux","rootfs":{"type":"layers","diff_ids":["sha256:'"$(sha256sum layer.tar | cut -c1-64)"'"]}}' >config.json
echo '[{"Config":"config.json","RepoTags":["x:1"],"Layers":["layer.tar"]}]' >manifest.json
tar -cf image.tar layer.tar config.json manifest.json
for i in 1 2 3 4; do
  stet run --name a$i --image ./image.tar -- /bin/busybox sleep 99999 && image=$(field a$i image) && stet export a$i a$i.stet && stet rm a$i || broken export
done >/dev/null
stet image rm "$image" >/dev/null || broken "image rm"
for i in 1 2 3 4; do
  { stet import a$i a$i.stet >/dev/null 2>>errors || echo a$i >>failed; } &
  [[ ! ${CONTROL:-} ]] || wait
done
wait
for a in $(stet ls | grep -o '^a[1-4]'); do
  [[ $(timeout 30 "$STET" exec $a -- /bin/busybox md5sum /data | cut -c1-32) == $(md5sum root/data | cut -c1-32) ]] && stet fsck $a >/dev/null || wrong "$a is $(field $a state), and not whole"
done
[[ ! -e failed ]] || wrong "$(wc -l <failed) of 4 imports failed: $(head -1 errors)"
right "all four run"
