#!/bin/bash
# An image has two names for one symbolic link.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

cd "$WORK" && mkdir layer || exit 2
for program in sleep stat; do
  program=$(command -v $program)
  { echo "$program"; ldd "$program" | grep -o '/[^ ]*'; } | xargs cp -L --parents -t layer
done
ln -s target layer/first && ln -P layer/first layer/second && tar -C layer -cf layer.tar .
echo "{\"architecture\":\"amd64\",\"os\":\"linux\",\"config\":{\"Env\":[\"PATH=/usr/bin:/bin\"]},\"rootfs\":{\"type\":\"layers\",\"diff_ids\":[\"sha256:$(sha256sum layer.tar | cut -c1-64)\"]}}" >config.json
echo '[{"Config":"config.json","Layers":["layer.tar"]}]' >manifest.json
tar -cf image.tar manifest.json config.json layer.tar

up --port 0 --workers 1
stet run --name a --image ./image.tar -- sleep 1000 >/dev/null || broken run
links=$(stet exec a -- stat -c %h /first) || broken stat
[[ $links == 2 ]] || wrong "the link has $links name, not 2"
right "the link has both names"
