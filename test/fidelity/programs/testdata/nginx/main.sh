#!/bin/bash
# nginx under visitors, as a proxy to itself, with a reload in every lap. ssh-agent keeps
# a key beside it that is nowhere on disk.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

chmod 755 /app
head -c 3000000 /dev/urandom >big
nginx -p /app -e stderr -c nginx.conf &
ssh-keygen -q -t ed25519 -N '' -f key
eval "$(ssh-agent)" >/dev/null
ssh-add -q key
rm key
await curl -fsS http://127.0.0.1:8080/echo/up
fetch() {
  for _ in {1..5}; do curl -fsS http://127.0.0.1:8080/big | cmp - big; done
  ssh-add -T key.pub
  kill -HUP "$(cat nginx.pid)"
  sleep 0.5
}
laps fetch
