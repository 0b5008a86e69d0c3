# shellcheck shell=bash
# A Kubernetes for a script that has its own network and mounts. Its control plane and its DNS run natively, at 10.0.2.1.
# Node N is the emulated machine N of test/kernels/machines.sh, named node-N, and its pods have 10.244.N.0/24.
: "${images:?}" "${work:?}"
export PATH=$images/k8s/bin:$PATH KUBECONFIG=$work/kubeconfig KUBECACHEDIR=$work/cache HELM_CACHE_HOME=$work/cache HELM_CONFIG_HOME=$work/cache
unset HTTP_PROXY HTTPS_PROXY http_proxy https_proxy # Nothing here leaves the script's network.
kernel=$(find "$images/root/boot" -name 'vmlinuz-*' -printf '%P\n' | cut -d- -f2- | sort -V | head -1)

daemon() { "${@:2}" &>"$work/$1.log" & disown; }

# start_kubernetes N reaches the Services through that node.
start_kubernetes() {
  local token key=$work/key.pem cert=$work/cert.pem
  connect_machines 10.0.2.1
  ip route add 10.96.0.0/24 via "10.0.2.$1"
  echo 'nameserver 10.0.2.1' >"$work/resolv.conf"
  mount --bind "$work/resolv.conf" /etc/resolv.conf
  openssl req -x509 -newkey rsa:2048 -nodes -keyout "$key" -out "$cert" -subj /CN=test -addext subjectAltName=IP:10.0.2.1,IP:10.96.0.1 2>/dev/null
  token=$(openssl rand -hex 16)
  echo "$token,admin,admin,system:masters" >"$work/tokens"
  {
    kubectl config set-cluster test --server https://10.0.2.1:6443 --certificate-authority "$cert" --embed-certs
    kubectl config set-credentials admin --token "$token"
    kubectl config set-context test --cluster test --user admin --namespace stet
    kubectl config use-context test
  } >/dev/null
  daemon etcd chroot "$images/root" etcd --data-dir /var/tmp/etcd --unsafe-no-fsync
  daemon apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --advertise-address 10.0.2.1 --tls-cert-file "$cert" --tls-private-key-file "$key" \
    --token-auth-file "$work/tokens" --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 10.96.0.0/24 \
    --service-account-key-file "$key" --service-account-signing-key-file "$key" --service-account-issuer test --kubelet-preferred-address-types InternalIP
  within 120 kubectl get --raw /readyz &>/dev/null
  daemon manager kube-controller-manager --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0 --root-ca-file "$cert" \
    --service-account-private-key-file "$key" --flex-volume-plugin-dir "$work/flex"
  daemon scheduler kube-scheduler --kubeconfig "$KUBECONFIG" --leader-elect=false --secure-port 0
  printf '.:53 {\nkubernetes cluster.local {\nkubeconfig %s test\n}\n}\n' "$KUBECONFIG" >"$work/Corefile"
  daemon dns coredns -conf "$work/Corefile"
}

# add_node N LABELS joins a machine that has been powered on.
add_node() {
  ip route add "10.244.$1.0/24" via "10.0.2.$1"
  within 600 on "$1" true
  on "$1" 'cat >/etc/kubeconfig' <"$KUBECONFIG"
  on "$1" "n=$1 labels=$2 bash -e" <<'END'
mount /dev/vdb /mnt
echo 'nameserver 10.0.2.1' >/etc/resolv.conf
ip route add default via 10.0.2.1
for other in {11..19}; do ((other == n)) || echo "route add 10.244.$other.0/24 via 10.0.2.$other"; done | ip -batch -
modprobe br_netfilter
cat >/etc/containerd/config.toml <<CONFIG
version = 2
root = "/mnt/containerd"
[plugins."io.containerd.grpc.v1.cri"]
  sandbox_image = "localhost/pause:1"
  cni.bin_dir = "/usr/lib/cni"
[plugins."io.containerd.grpc.v1.cri".containerd.runtimes.runc]
  runtime_type = "io.containerd.runc.v2"
  options.SystemdCgroup = true
CONFIG
mkdir -p /etc/cni/net.d
cat >/etc/cni/net.d/pods.conflist <<CONFIG
{"cniVersion": "1.0.0", "name": "pods", "plugins": [
  {"type": "bridge", "isDefaultGateway": true, "hairpinMode": true, "ipam": {"type": "host-local", "subnet": "10.244.$n.0/24"}}]}
CONFIG
cat >/etc/kubelet.yaml <<CONFIG
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
cgroupDriver: systemd
clusterDNS: [10.0.2.1]
clusterDomain: cluster.local
runtimeRequestTimeout: 5m
localStorageCapacityIsolation: false
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
CONFIG
systemctl restart containerd
systemd-run -q -u kubelet -p Restart=always -E GOMAXPROCS=1 /mnt/kubelet --config /etc/kubelet.yaml --kubeconfig /etc/kubeconfig --housekeeping-interval 1m \
  --hostname-override "node-$n" --node-ip "10.0.2.$n" --node-labels "$labels"
systemd-run -q -u kube-proxy -p Restart=always -E GOMAXPROCS=1 /mnt/kube-proxy --kubeconfig /etc/kubeconfig --hostname-override "node-$n" --proxy-mode nftables
END
  within 600 kubectl wait --for condition=Ready "node/node-$1" &>/dev/null
}

# add_volumes N COUNT offers directories of that node to claims.
add_volumes() {
  for i in $(seq "$2"); do
    jq -n --arg name "volume-$1-$i" '{apiVersion: "v1", kind: "PersistentVolume", metadata: {$name},
      spec: {capacity: {storage: "1Ti"}, accessModes: ["ReadWriteOnce"], hostPath: {path: "/srv/\($name)", type: "DirectoryOrCreate"}}}'
  done | kubectl create -f - >/dev/null
}
