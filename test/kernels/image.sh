#!/bin/bash
# Usage: image.sh DIR PACKAGE...
# Makes DIR/root, a Debian system with QEMU, those packages and two kernels, and DIR/disk from it.
# The kernels are the release's own, which is the oldest that Stet supports, and the newest of its backports.
# QEMU is from there too, as the release's own can crash while a machine with several processors boots.
set -euo pipefail
dir=$1 release=trixie
# shellcheck disable=SC2016 # apt expands it.
mirror=$(apt-get indextargets --format '$(REPO_URI)' 'Origin: Debian' 'Label: Debian' | sed -n 1p)
packages=(systemd-sysv udev dbus initramfs-tools openssh-server iproute2 procps e2fsprogs linux-image-cloud-amd64 "${@:2}")
rm -rf --one-file-system "$dir"/{root,disk,key,key.pub}
ssh-keygen -q -t ed25519 -N '' -f "$dir/key"
# shellcheck disable=SC2016 # The hooks get the root as their argument.
unshare --mount mmdebstrap --variant=apt --include="${packages[*]}" \
  --dpkgopt='path-exclude=/usr/share/doc/*' --dpkgopt='path-exclude=/usr/share/locale/*' \
  --setup-hook='sed "s/ '$release' / '$release'-backports /" "$1/etc/apt/sources.list" | head -1 >"$1/etc/apt/sources.list.d/backports.list"' \
  --customize-hook='chroot "$1" apt-get install -y --no-install-recommends -t '$release'-backports linux-image-cloud-amd64 qemu-system-x86' \
  --customize-hook='chroot "$1" systemctl mask etcd postgresql redis-server apt-daily.timer apt-daily-upgrade.timer' \
  $release "$dir/root" ${mirror:+"$mirror"}
install -Dm600 "$dir/key.pub" "$dir/root/root/.ssh/authorized_keys"
echo '127.0.0.1 localhost' >"$dir/root/etc/hosts"
echo 'nameserver 127.0.0.1' >"$dir/root/etc/resolv.conf"
mke2fs -q -t ext4 -d "$dir/root" "$dir/disk.new" 16G
mv "$dir/disk.new" "$dir/disk"
