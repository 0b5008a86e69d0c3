#!/bin/bash
# Usage: node.sh N LABELS [native]
# Makes the system that it runs on the node N of cluster.sh. That has the programs and images in /mnt, and /etc/kubeconfig.
# A native node shares the caller's kernel. It has no cgroups and cannot change a setting of that, and so runs no worker.
set -euo pipefail
n=$1 labels=$2 native=false emulated=true
[[ ${3:-} != native ]] || native=true emulated=false

echo 'nameserver 10.0.2.1' >/etc/resolv.conf
ip route add default via 10.0.2.1
for other in {11..19}; do ((other == n)) || echo "route add 10.244.$other.0/24 via 10.0.2.$other"; done | ip -batch -
printf '#!/bin/sh\nexec runc --rootless=%s "$@"\n' $native | install /dev/stdin /usr/local/bin/node-runc
cat >/etc/containerd/config.toml <<END
version = 2
root = "/mnt/containerd"
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "localhost/pause:1"
  cni.bin_dir = "/usr/lib/cni"
  disable_cgroup = $native
  disable_apparmor = true
  restrict_oom_score_adj = $native
[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
  runtime_type = "io.containerd.runc.v2"
  options = {BinaryName = "/usr/local/bin/node-runc", SystemdCgroup = $emulated}
END
mkdir -p /etc/cni/net.d
cat >/etc/cni/net.d/pods.conflist <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [
  {"type": "bridge", "isDefaultGateway": true, "hairpinMode": true, "ipam": {"type": "host-local", "subnet": "10.244.$n.0/24"}}]}
END
cat >/etc/kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
clusterDNS: [10.0.2.1]
clusterDomain: cluster.local
runtimeRequestTimeout: 5m
localStorageCapacityIsolation: false
failSwapOn: false
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
END

if $native; then
  # The disk is the caller's, so its free room says nothing of the node.
  printf '%s\n' 'cgroupsPerQOS: false' 'enforceNodeAllocatable: []' 'imageGCHighThresholdPercent: 100' 'evictionHard: {memory.available: 1Mi}' >>/etc/kubelet.yaml
  start() { "${@:2}" </dev/null &>"/mnt/$1.log" & }
  start containerd containerd
  until [[ -S /run/containerd/containerd.sock ]]; do sleep 0.1; done
else
  echo 'cgroupDriver: systemd' >>/etc/kubelet.yaml
  start() { systemd-run -q -u "$1" -p Restart=always -E GOMAXPROCS=1 "${@:2}"; }
  modprobe br_netfilter
  systemctl restart containerd
fi
start kubelet /mnt/kubelet --config /etc/kubelet.yaml --kubeconfig /etc/kubeconfig --housekeeping-interval 1m \
  --hostname-override "node-$n" --node-ip "10.0.2.$n" --node-labels "$labels"
start kube-proxy /mnt/kube-proxy --kubeconfig /etc/kubeconfig --hostname-override "node-$n" --proxy-mode nftables --conntrack-max-per-core 0
