#!/bin/bash
# Redis under redis-benchmark, with an append-only file and forked saves. The counter must
# be exact, and a new server that loads the files must have the same digest.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

serve() {
  redis-server --bind 127.0.0.1 --appendonly yes --save '' --enable-debug-command local --logfile log &
  await redis-cli -e dbsize
}
quiet() { ! redis-cli info persistence | grep -Eq '(bgsave|rewrite)_(in_progress|scheduled):1'; }
bench() {
  await quiet
  redis-cli -e "$( ((lap % 2)) && echo bgsave || echo bgrewriteaof)" >/dev/null
  redis-benchmark -c 10 -n 10000 -q incr counter >/dev/null
  redis-benchmark -c 10 -n 10000 -q -P 8 -r 100000 -d 200 -t set,get,sadd >/dev/null
  same "$(redis-cli get counter)" "$((lap * 10000))"
  sleep 0.3
}
serve
laps bench
await quiet
digest=$(redis-cli debug digest)
redis-cli shutdown save
wait $!
redis-check-rdb dump.rdb | grep 'RDB looks OK'
serve
same "$(redis-cli debug digest)" "$digest"
