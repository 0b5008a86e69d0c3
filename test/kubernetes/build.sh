#!/bin/bash
# Usage: build.sh DIR
# Makes DIR/run/tests and a disk with the same, tests.disk. They have a node's programs and a containerd directory with three images: localhost/pause:1,
# this checkout's as localhost/stet:1 and :2, and one with Python as localhost/system:1. What does not depend on the checkout is kept for a week.
set -euo pipefail
dir=$1 work=$1/run
fresh() { [[ -f $1 && $(find "$1" -mtime -7) ]]; }

fresh "$dir/disk" ||
  test/kernels/image.sh "$dir" busybox-static containerd runc containernetworking-plugins iptables nftables conntrack etcd-server
[[ -x $dir/k8s/bin/coredns ]] ||
  micromamba create -y -q -p "$dir/k8s" -c conda-forge kubernetes-{server,node,client}=1.34 kubernetes-helm coredns

# image FILE PACKAGE...
image() {
  local deb
  deb=$(scripts/package.sh bin/stet "$(mktemp -d -p "$work")" | grep 'deb$')
  mv "$(unshare --mount scripts/image.sh "$deb" bin/stet-kube "${@:2}")" "$1"
  rm -r "$(dirname "$deb")"
}
image "$work/stet.tar" &
fresh "$dir/system.tar" || image "$dir/system.tar" python3
wait $!

mkdir -p "$work"/{pause,tests}
tar -cf "$work/pause/layer.tar" -C "$dir/root/usr/bin" busybox
jq -n --arg layer "sha256:$(sha256sum "$work/pause/layer.tar" | cut -c-64)" '{architecture: "amd64", os: "linux",
  config: {Entrypoint: ["/busybox", "sleep", "2147483647"]}, rootfs: {type: "layers", diff_ids: [$layer]}}' >"$work/pause/config.json"
jq -n '[{Config: "config.json", RepoTags: ["localhost/pause:1"], Layers: ["layer.tar"]}]' >"$work/pause/manifest.json"
tar -cf "$work/pause.tar" -C "$work/pause" manifest.json config.json layer.tar

# The images are unpacked here, as each emulated node would take minutes for that.
# shellcheck disable=SC2016 # The inner shells expand them.
unshare --mount --net --pid --fork --kill-child sh -ec '
  mount --bind "$1/root" "$1/root"; mount --bind "$1" "$1/root/mnt"; mount --bind /dev "$1/root/dev"
  mount -t proc proc "$1/root/proc"; mount -t tmpfs run "$1/root/run"; exec chroot "$1/root" bash -e' sh "$dir" <<'END' >"$work/import.log" 2>&1
printf 'version = 2\ndisabled_plugins = ["io.containerd.grpc.v1.cri"]\n' >/run/config.toml
containerd --config /run/config.toml --root /mnt/run/tests/containerd </dev/null &
images() { ctr --namespace k8s.io images "$@" </dev/null; }
until [[ -S /run/containerd/containerd.sock ]] && images ls; do sleep 0.2; done
load() { # FILE TAG...
  images import "$1"
  name=$(images ls -q | grep '^localhost/stet:.[^1-9]')
  images tag "$name" "${@:2}"
  images rm "$name"
}
images import /mnt/run/pause.tar
load /mnt/system.tar localhost/system:1
rm -rf /mnt/run/tests/containerd/*.overlayfs/snapshots/*/fs/usr/{bin/stet*,share/{doc,info,locale,man,zoneinfo}} # Each worker copies it.
load /mnt/run/stet.tar localhost/stet:{1,2}
kill $!
wait $!
END
cp "$dir"/k8s/bin/{kubelet,kube-proxy} test/kubernetes/node.sh "$work/tests"
mke2fs -q -t ext4 -d "$work/tests" "$work/tests.disk" 16G >/dev/null
rm -r "$work/pause" "$work"/{pause,stet}.tar
