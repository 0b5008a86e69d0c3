# shellcheck shell=bash
# Emulated machines on a bridge, for a script that has its own network and mounts. $images is from image.sh, and $work is scratch.
# Machine N has the address 10.0.2.N, a fresh disk, a copy of $work/tests.disk as its second, swap and cgroup v2 alone.
: "${images:?}" "${work:?}"
declare -A qemu_of

# connect_machines ADDRESS... gives the caller's end of the bridge those addresses.
connect_machines() {
  ip link set lo up
  ip link add machines up type bridge
  for address; do ip address add "$address/24" dev machines; done
  mount --bind /dev "$images/root/dev"
  mount --bind "$images" "$images/root/mnt"
  mount --bind "$work" "$images/root/var/tmp"
}

# on N COMMAND runs it there.
on() { ssh -q -F none -i "$images/key" -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null -o ConnectTimeout=10 "root@10.0.2.$1" "${@:2}"; }

# within SECONDS COMMAND repeats it until it succeeds.
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < end)) || { echo "gave up waiting for: ${*:2}" && return 1; }
    sleep 1
  done
}

# power_on N KERNEL gives it $memory.
power_on() {
  local arguments=(
    root=/dev/vda rw console=ttyS0 quiet panic=1 mitigations=off tsc=reliable net.ifnames=0 "ip=10.0.2.$1:::255.255.255.0:localhost:eth0:none"
    systemd.wants=systemd-network-generator.service systemd.wants=systemd-networkd.service
  )
  ip tuntap add "tap$1" mode tap
  ip link set "tap$1" master machines up
  # It gets the priority that Stet's own nodes take, as a busy host would otherwise cost its worker the lease.
  setsid sh -c '[ ! -e /proc/self/autogroup ] || echo -15 >/proc/self/autogroup; exec nice -n -10 "$@"' sh \
    chroot "$images/root" qemu-system-x86_64 -accel tcg,thread=multi -cpu Haswell-v4 -M q35 -smp 4 -m "${memory:-4G}" -nodefaults -display none -no-reboot \
    -serial "file:/var/tmp/console-$1.log" -kernel "/boot/vmlinuz-$2" -initrd "/boot/initrd.img-$2" -append "${arguments[*]}" \
    -drive file=/mnt/disk,format=raw,if=virtio,snapshot=on -drive file=/var/tmp/tests.disk,format=raw,if=virtio,snapshot=on -device virtio-rng-pci \
    -nic "tap,ifname=tap$1,script=no,downscript=no,model=virtio-net-pci,mac=52:54:00:00:00:$1" 2>"$work/qemu-$1.log" &
  qemu_of[$1]=$!
  disown
}

# await_boot N runs $make_swap there, to make /swap.
await_boot() {
  within 300 on "$1" true
  on "$1" "${make_swap:-fallocate -l 512M /swap} && chmod 600 /swap && mkswap -q /swap && swapon /swap"
}

power_off() { kill -KILL "${qemu_of[$1]}"; }
