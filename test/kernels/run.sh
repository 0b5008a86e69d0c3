#!/bin/bash
# Usage: run.sh [PROGRAM...], which are directories of test/fidelity/programs/testdata. The image also has what redis and postgres need.
# Runs real programs and a sandbox on workers with Debian's oldest and newest supported kernels, and takes them from each to the other.
# shellcheck source-path=SCRIPTDIR
set -euo pipefail
cd "$(dirname "$0")/../.."
. test/kernels/cluster.sh
(($#)) || set -- make sqlite workers
actors=("$@" sandbox)

# check_engine N runs those of the packages' tests that depend most on the kernel's build, and bear emulation.
check_engine() {
  delegated "$1" bash -e <<'END' &>"$work/tests-$1.log" || { tail -n 40 "$work/tests-$1.log" && return 1; }
cd internal/engine
engine.test -test.run 'SavesProtectedPages|SavesATracedThread|LeaveColdPages'
cgroup.test -test.run Swap
cd nest
nest.test -test.run 'OnlyAWorkerThatAllowsSandboxes|ADatabaseInATmpfs'
END
}

start_actor() {
  local from=test/fidelity/programs/testdata program=$1 under=()
  if [[ $1 == sandbox ]]; then # It builds in a tmpfs.
    program=make under=(bwrap --unshare-all --ro-bind / / --dev /dev --proc /proc --tmpfs /tmp --chdir /tmp sh -c 'cp /app/* . && exec "$@"' sh)
  fi
  cp -rL "$from/$program" "$work/$1"
  cp "$from/laps.sh" "$work/$1"
  stet run --name "$1" --node worker-11 --copy "$work/$1" --interval 20s --memory 512MiB --disk 2GiB -- "${under[@]}" bash main.sh >/dev/null
}

step "boot $oldest and $newest"
power_on 11 "$oldest"
power_on 12 "$newest"
each prepare 11 12
each start_worker 11 12
step "run ${actors[*]} on $oldest"
each start_actor "${actors[@]}"
host=11 each advance "${actors[@]}"
step "drain them to $newest"
stet node drain worker-11
power_off 11
power_on 13 "$oldest"
host=12 each advance "${actors[@]}"
step "cut its power, and go on with $oldest"
prepare 13
start_worker 13
each checkpoint "${actors[@]}"
power_off 12
power_on 14 "$newest"
host=13 each advance "${actors[@]}"
each has_lost_nothing_saved "${actors[@]}"
each finish "${actors[@]}"
step "test the engine on both"
prepare 14
each check_engine 13 14
step PASS
