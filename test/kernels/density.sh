#!/bin/bash
# Has one worker hold waiting agents of three times its memory: through a drain, all of them waking at once, a restart and a death.
# The first machine's swap is in memory, which counts as private, and that of the others is a plain file. See journal/reclaim.md.
# shellcheck source-path=SCRIPTDIR
set -euo pipefail
cd "$(dirname "$0")/../.."
. test/kernels/cluster.sh
memory=1792M actors=(agent-{1..8})
small='stage-memory: 64MiB' private=$'\nswap: private' plain=$'\nswap: any'
# zramctl would first reset the new device, which fails while udev has that open.
in_memory='modprobe zram && echo 6G >/sys/block/zram0/disksize && ln -s /dev/zram0 /swap' on_disk='fallocate -l 7G /swap'

figure() { on "$1" "awk '/^$2:/ { print int(\$2 / 1024) }' /proc/meminfo"; }
report() { step "machine $1 has $(figure "$1" MemAvailable) MiB available, and $(($(figure "$1" SwapTotal) - $(figure "$1" SwapFree))) in swap"; }

# has_room N says whether its worker has settled, with so much free for another agent.
has_room() { stet node ls -o json | jq -e "any(.name == \"worker-$1\" and .memory_free_bytes > .memory_bytes / 8)" >/dev/null; }

start_agent() {
  within 600 has_room 11
  stet run --name "$1" --node worker-11 --copy test/kernels/testdata --interval 20s --memory "$((size + 64))MiB" --disk 256MiB -- python3 waiting.py "$size" >/dev/null
  host=11 advance "$1"
  checkpoint "$1"
}

has_woken() { stet logs "$1" | grep -x woke >/dev/null; }
wake() {
  stet exec "$1" -- touch /app/wake </dev/null
  within 1200 has_woken "$1"
}

has_lost_nothing() { ! stet events "$1" | grep -w loss; }

# is_unharmed N fails if its kernel has killed for memory, or paged any of its worker's processes out.
is_unharmed() {
  report "$1"
  on "$1" 'grep -qx "oom_kill 0" /proc/vmstat && grep -qx 0 /sys/fs/cgroup/system.slice/system-stet.slice/stet@worker.service/stet-self/memory.swap.current'
}

step "boot $oldest and $newest"
power_on 11 "$oldest"
power_on 12 "$newest"
make_swap=$in_memory prepare 11
make_swap=$on_disk prepare 12
settings=$small$private start_worker 11
size=$((3 * $(figure 11 MemTotal) / ${#actors[@]} + 1))
step "run ${#actors[@]} agents of $size MiB"
for actor in "${actors[@]}"; do start_agent "$actor"; done
is_unharmed 11
step "drain them"
settings=$small$plain start_worker 12
timeout 1800 "$work/tests/stet" node drain --timeout 25m worker-11
is_unharmed 11
power_off 11
host=12 each advance "${actors[@]}"
is_unharmed 12
step "wake them all"
each wake "${actors[@]}"
each checkpoint "${actors[@]}"
is_unharmed 12
step "restart their worker"
on 12 systemctl restart stet@worker
within 300 is_ready 12
host=12 each advance "${actors[@]}"
each checkpoint "${actors[@]}"
is_unharmed 12
each has_lost_nothing "${actors[@]}"
step "cut its power"
power_on 13 "$oldest"
make_swap=$on_disk prepare 13
each checkpoint "${actors[@]}"
power_off 12
settings=$small$plain start_worker 13
host=13 each advance "${actors[@]}"
each has_lost_nothing_saved "${actors[@]}"
is_unharmed 13
step "have them all check their memory"
each finish "${actors[@]}"
is_unharmed 13
step PASS
