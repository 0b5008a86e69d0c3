#!/bin/bash
# PostgreSQL under pgbench. No client may lose its connection, the books must balance,
# and at the end every page and index must verify.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

bin=$(pg_config --bindir)
export PGHOST=127.0.0.1 PGUSER=postgres
as_owner() { setpriv --reuid=postgres --regid=postgres --clear-groups "$@"; }
install -d -o postgres /srv/pg
cd /srv/pg
as_owner "$bin/initdb" --no-sync --data-checksums -A trust data >/dev/null
as_owner "$bin/pg_ctl" -D data -l log -o '-c unix_socket_directories=/tmp -c max_wal_size=96MB' -t 600 start >/dev/null
"$bin/pgbench" -q -i -s 2 2>/dev/null
started=$(psql -Atc 'select pg_postmaster_start_time()')

bench() {
  # Odd laps use the Unix socket.
  "$bin/pgbench" -h "$( ((lap % 2)) && echo /tmp || echo 127.0.0.1)" -n -c 4 -j 2 -t 250 >/tmp/report
  grep -q 'processed: 1000/1000' /tmp/report
  same "$(psql -Atc 'select count(*), sum(delta) = all (array[(select sum(abalance) from pgbench_accounts),
    (select sum(tbalance) from pgbench_tellers), (select sum(bbalance) from pgbench_branches)]) from pgbench_history')" "$((lap * 1000))|t"
  sleep 0.3
}
laps bench
same "$(psql -Atc 'select pg_postmaster_start_time()')" "$started"
"$bin/pg_amcheck" --install-missing --heapallindexed --parent-check
as_owner "$bin/pg_ctl" -D data -t 600 stop
"$bin/pg_checksums" --check -D data
same "$(sed -nE '/PANIC|terminated by|reinitializing|could not/p' log)" ""
