# shellcheck shell=bash source-path=SCRIPTDIR
# A cluster whose workers alone are emulated, for a script that runs in the repository's root. It starts that script again in namespaces of its own.
# STET_KERNELS names the directory that keeps the machines' image for a week, and the last run's logs.
images=$(realpath -m "${STET_KERNELS:-/var/cache/stet-kernels}")
work=$images/run
if (($$ != 1)); then
  rm -rf --one-file-system "$work"
  mkdir -p "$work"/{tests,lib}
  [[ -f $images/disk && $(find "$images/disk" -mtime -7 -newer test/kernels/image.sh) ]] ||
    test/kernels/image.sh "$images" bubblewrap busybox gcc libc6-dev git make nodejs postgresql python3 redis-server
  cp bin/stet "$work/tests"
  go test -c -ldflags=-s -o "$work/tests" ./internal/{engine,engine/nest,host/cgroup}
  mke2fs -q -t ext4 -d "$work/tests" "$work/tests.disk" 1G >/dev/null
  exec unshare --net --pid --mount-proc --fork --kill-child "test/kernels/${0##*/}" "$@" # Its end is that of all that it has started.
fi
. test/kernels/machines.sh
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA # They would point the commands at another cluster.
export STET_DIR=$work/cluster
mapfile -t kernels < <(find "$images/root/boot" -name 'vmlinuz-*' -printf '%P\n' | cut -d- -f2- | sort -V)
# shellcheck disable=SC2034 # They are for the script.
oldest=${kernels[0]} newest=${kernels[-1]}

stet() { timeout 600 "$work/tests/stet" "$@"; }
step() { echo "$SECONDS s: $*"; }

# each FUNCTION ARGUMENT... calls it for all at once, and fails if any call does.
each() {
  local calls=() call
  for argument in "${@:2}"; do
    "$1" "$argument" &
    calls+=($!)
  done
  for call in "${calls[@]}"; do wait "$call"; done
}

explain() {
  set +e
  for actor in $(stet ls -q); do
    stet inspect "$actor"
    stet logs "$actor" | tail -n 5
  done
  for n in "${!qemu_of[@]}"; do on "$n" journalctl -u stet@worker >"$work/worker-$n.log"; done
  echo "FAIL: the logs are in $work"
}

start_cluster() {
  stet init --controllers 10.0.2.1 --gateways 10.0.2.1 --stores 10.0.2.2,10.0.2.3,10.0.2.4 >/dev/null
  mount --bind "$work/lib" /var/lib # Stores keep their anchors there.
  node() { "$work/tests/stet" "${1%-*}" --config "$STET_DIR/bundles/$1.yaml" --dir "$STET_DIR/$1" "${@:2}" &>"$work/$1.log" & }
  node controller-1
  node gateway-1
  for n in 1 2 3; do node "store-$n" --listen "10.0.2.$((n + 1)):7303" --peer-listen "10.0.2.$((n + 1)):7304"; done
}

is_ready() { stet node ls -o json | jq -e "any(.name == \"worker-$1\" and .state == \"ready\")" >/dev/null; }

# delegated N COMMAND runs it there in a cgroup from which systemd takes no controller.
delegated() { on "$1" systemd-run --quiet --scope -p Delegate=yes "${@:2}"; }

prepare() {
  await_boot "$1"
  on "$1" 'mount -r /dev/vdb /mnt && ln -s /mnt/*.test /usr/bin && cp /mnt/stet /usr/bin'
  tar -c deploy/systemd internal/engine/{.,nest,enginetest}/testdata | on "$1" tar -xC /root
  delegated "$1" stet doctor >"$work/doctor-$1.log"
}

# start_worker N takes further settings from $settings.
start_worker() {
  { stet issue worker "worker-$1" "10.0.2.$1" --file - && printf 'lease: 5s\n%s\n' "${settings:-}"; } | on "$1" install -Dm600 /dev/stdin /etc/stet/worker.yaml
  on "$1" 'cp deploy/systemd/* /etc/systemd/system && systemctl start stet@worker'
  within 300 is_ready "$1"
}

# laps ACTOR prints how many it has made, and fails unless its log has each once and in order.
laps() { stet logs "$1" 2>/dev/null | awk '/^lap [0-9]+$/ && $2 != ++n { wrong = 1 } END { print n + 0; exit wrong }'; }
has() { stet inspect "$1" -o json | jq -e "$2" >/dev/null; }
has_passed() { has "$1" '.state == "exited"' || (($(laps "$1") > $2)); }

# advance ACTOR waits until it runs on the machine $host, and has finished a lap there.
advance() {
  local before
  within 600 has "$1" ".state == \"exited\" or .state == \"running\" and .node == \"worker-${host:?}\""
  before=$(laps "$1")
  within 600 has_passed "$1" "$before"
  laps "$1" >/dev/null
  has "$1" '.state == "running"'
}

checkpoint() { stet checkpoint "$1" -o json | jq .generation >"$work/$1.generation"; }
has_lost_nothing_saved() { has "$1" ".restored_from >= $(cat "$work/$1.generation")"; }

# finish ACTOR has it make its last checks.
finish() {
  stet exec "$1" -- touch /app/stop </dev/null || true # It may end before the answer.
  within 600 has "$1" '.state == "exited"'
  has "$1" '.exit_code == 0'
  laps "$1" >/dev/null
}

trap '(($? == 0)) || explain' EXIT
connect_machines 10.0.2.{1..4}
start_cluster
