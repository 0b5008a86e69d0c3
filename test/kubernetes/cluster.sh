# shellcheck shell=bash
# A Kubernetes for a script that has its own network and mounts. Its control plane and its DNS run natively, at 10.0.2.1.
# The node node-N has the address of machine N in test/kernels/machines.sh, and its pods have 10.244.N.0/24.
: "${images:?}" "${work:?}"
export PATH=$images/k8s/bin:$PATH KUBECONFIG=$work/kubeconfig KUBECACHEDIR=$work/cache HELM_CACHE_HOME=$work/cache HELM_CONFIG_HOME=$work/cache
unset HTTP_PROXY HTTPS_PROXY http_proxy https_proxy # Nothing here leaves the script's network.

daemon() { "${@:2}" &>"$work/$1.log" & disown; }

start_kubernetes() {
  local token key=$work/key.pem cert=$work/cert.pem
  connect_machines 10.0.2.1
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

# boot N powers a machine on, with the oldest kernel.
boot() { power_on "$1" "$(find "$images/root/boot" -name 'vmlinuz-*' -printf '%P\n' | cut -d- -f2- | sort -V | sed -n 1p)"; }

await_node() {
  ip route add "10.244.$1.0/24" via "10.0.2.$1"
  within 600 kubectl wait --for condition=Ready "node/node-$1" &>/dev/null
}

# add_node N LABELS joins a machine that has been powered on.
add_node() {
  within 600 on "$1" true
  on "$1" 'mount /dev/vdb /mnt && cat >/etc/kubeconfig' <"$KUBECONFIG"
  on "$1" /mnt/node.sh "$@"
  await_node "$1"
}

# add_native_node N LABELS joins one in namespaces, as emulation is too slow for three stores and three controllers.
# The caller reaches the Services through the last of these.
add_native_node() {
  local dir=$work/native-$1
  mkdir -p "$dir"/{root,upper,work,lib} "$work/volumes"
  cp -al "$work/tests" "$dir/mnt"
  (cd "$work/tests" && find containerd -maxdepth 2 -name '*.db' -exec cp --remove-destination {} "$dir/mnt/{}" \;)
  # shellcheck disable=SC2016 # The inner shell expands them.
  unshare --mount --net --uts --ipc bash -ec '
    images=$1 work=$2 n=$3
    ip link add eth0 type veth peer name "native-$n" netns 1
    nsenter --net=/proc/1/ns/net ip link set "native-$n" master machines up
    ip address add "10.0.2.$n/24" dev eth0; ip link set eth0 up; ip link set lo up
    cd "$work/native-$n"
    mount -t overlay -o "lowerdir=$images/root,upperdir=upper,workdir=work" root root
    cd root
    cp "$KUBECONFIG" etc/kubeconfig
    mount --bind ../mnt mnt; mount --rbind /dev dev; mount -t tmpfs run run; mount -t proc proc proc; mount -t sysfs -o ro sys sys
    mount --bind "$work/volumes" srv; mount --bind ../lib var/lib
    findmnt -rn -R /sys/fs/cgroup -o TARGET | while read -r dir; do mount --bind -o ro "$dir" ".$dir"; done
    # Only the settings of its own network can be written. The kubelet is shown what it would set of the others.
    mount --bind proc/sys/net proc/sys/net; mount --rbind proc/sys proc/sys; mount -o remount,bind,ro proc/sys
    for setting in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
      file=$(mktemp -p run); echo "${setting#*=}" >"$file"; mount --bind "$file" "proc/sys/${setting%=*}"
    done
    pivot_root . media; export PATH=/usr/sbin:/usr/bin; hash -r; cd /; umount -l /media; mount --make-rshared /
    exec /mnt/node.sh "${@:3}" native' bash "$images" "$work" "$@"
  ip route replace 10.96.0.0/24 via "10.0.2.$1"
  await_node "$1"
}

# add_volumes COUNT offers claims directories that every native node has.
add_volumes() {
  for i in $(seq "$1"); do
    jq -n --arg name "volume-$i" '{apiVersion: "v1", kind: "PersistentVolume", metadata: {$name},
      spec: {capacity: {storage: "1Ti"}, accessModes: ["ReadWriteOnce"], hostPath: {path: "/srv/\($name)", type: "DirectoryOrCreate"}}}'
  done | kubectl create -f - >/dev/null
}
