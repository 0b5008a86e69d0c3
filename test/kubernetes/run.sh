#!/bin/bash
# Usage: run.sh [s3]
# Installs the chart on a real Kubernetes whose workers' nodes are emulated. Under self-checking agents and open connections it replaces every node,
# kills a worker's container and process, upgrades the chart and powers a node off. With s3, the bucket is outside Kubernetes.
# STET_KUBERNETES names the directory that keeps the nodes' image for a week, and the last run's logs.
# shellcheck source-path=SCRIPTDIR
set -euo pipefail
self=$(realpath "$0")
cd "$(dirname "$self")/../.."
images=$(realpath -m "${STET_KUBERNETES:-/var/cache/stet-kubernetes}")
work=$images/run
if (($$ != 1)); then
  rm -rf --one-file-system "$work"
  mkdir -p "$work/lib"
  test/kubernetes/build.sh "$images"
  cp bin/stet "$work"
  trap 'rm -rf "$work"/{tests,tests.disk,native-*/{mnt/containerd,mnt/kubelet,mnt/kube-proxy,lib,upper},volumes,stet,etcd,s3}' EXIT
  unshare --net --pid --mount-proc --fork --kill-child "$self" "$@" # Its end is that of all that it has started.
  exit
fi
. test/kernels/machines.sh
. test/kubernetes/cluster.sh
unset STET_API_KEY STET_API_URL STET_CA # They would point the commands at another cluster.
export STET_CONFIG=$work/admin.yaml
agents=(agent-1 agent-2)
chart=(stet deploy/helm/stet --values test/kubernetes/values.yaml --wait --timeout 20m)

stet() { timeout 600 "$work/stet" "$@"; }
step() { echo "$SECONDS s: $*"; }
fail() { echo "FAIL: $*" && false; }
has() { stet inspect "$1" -o json | jq -e "$2" >/dev/null; }
fetch() { curl -fsSN --cacert "$work/ca.pem" "$(stet inspect "$1" -o json | jq -r '.urls["8080"]')$2" "${@:3}"; }
worker_is() { stet node ls -o json | jq -e --arg name "node-$1" "map(select(.name == \$name))[0] | $2" >/dev/null; }
worker_pod() { kubectl get pods -l app.kubernetes.io/component=worker --field-selector "spec.nodeName=node-$1" -o name; }
is_held() { kubectl wait --for condition=Ready --timeout 1s "pod/stet-hold-node-$1" &>/dev/null; }
host_of() { stet inspect "$1" -o json | jq -r '.node | ltrimstr("node-")'; }

explain() {
  set +e
  kubectl get pods -o wide
  kubectl get events --all-namespaces >"$work/events.log"
  for pod in $(kubectl get pods -o name); do kubectl logs --request-timeout 20s "$pod" &>"$work/${pod#pod/}.log"; done
  stet node ls
  for actor in $(stet ls -q); do stet inspect "$actor"; done
  echo "FAIL: the logs are in $work"
}

# start_bucket runs a store of Stet's outside Kubernetes, and has the chart take that for another maker's service.
start_bucket() {
  local dir=$work/s3
  for n in 2 3 4; do ip address add "10.0.2.$n/24" dev machines; done
  STET_DIR=$dir stet init --controllers 10.0.2.1 --stores 10.0.2.2,10.0.2.3,10.0.2.4 &>/dev/null
  mount --bind "$work/lib" /var/lib # Stores keep their anchors there.
  for n in 1 2 3; do
    daemon "store-$n" "$work/stet" store --config "$dir/bundles/store-$n.yaml" --dir "$dir/store-$n" --listen "10.0.2.$((n + 1)):7303" --peer-listen "10.0.2.$((n + 1)):7304"
  done
  STET_DIR=$dir stet s3-env -o json | jq -r 'to_entries[] | select(.key | test("ACCESS")) | "\(.key)=\(.value)"' |
    kubectl create secret generic bucket --from-env-file /dev/stdin >/dev/null
  chart+=(--set "s3.endpoint=https://10.0.2.2:7303,s3.secret=bucket" --set-file "s3.ca=$dir/ca.pem")
}

add_worker() { add_node "$1" "stet.run/worker=true,topology.kubernetes.io/zone=zone-$(($1 % 2))"; }

await_worker() {
  within 600 worker_is "$1" ".state == \"ready\" and .zone == \"zone-$(($1 % 2))\""
  within 120 is_held "$1"
}

# remove_node N switches it off, as an autoscaler would, and waits until Stet has forgotten it.
remove_node() {
  power_off "$1"
  kubectl delete "node/node-$1" >/dev/null
  within 120 worker_is "$1" '. == null'
}

start_actors() {
  daemon echo "$images/root/usr/bin/busybox" nc -ll -p 9000 -e cat
  for n in 1 2; do
    stet run --name "agent-$n" --node "node-$((11 + n))" --copy test/workloads/python --port 8080 --memory 512MiB --disk 1GiB --interval 10s \
      --env MEMORY_MIB=8 --env FILES_MIB=8 --env RATE_KIB=64 --env SLEEP_MS=200 -- python3 agent.py >/dev/null
  done
  stet run --name talker --node node-12 --copy test/kubernetes --port 8080 --interval 10s -- python3 talker.py 10.0.2.1 9000 >/dev/null
  for agent in "${agents[@]}"; do within 300 fetch "$agent" /status &>/dev/null; done
  connect
}

count_connections() { stet logs talker 2>/dev/null | grep -c '^connected$'; }
has_streamed() { (($(wc -l <"$work/stream") > $1)); }

# connect opens a stream from the talker, and notes how many connections that has made itself.
connect() {
  within 120 has_talked
  fetch talker / >"$work/stream" 2>>"$work/stream.log" &
  within 120 has_streamed 0
  connections=$(count_connections)
}

has_talked() { [[ $(stet logs talker 2>/dev/null | tail -1) == connected ]]; }

are_whole() {
  for agent in "${agents[@]}"; do
    fetch "$agent" /check --max-time 300 | jq -e '.bad == "" and .turn > 0' >/dev/null || fail "$agent is not whole"
  done
}

lost_no_work() {
  are_whole
  for actor in "${agents[@]}" talker; do has "$actor" '.state == "running" and .last_loss == null' || fail "$actor has lost work"; done
}

lost_nothing() {
  lost_no_work
  within 60 has_streamed "$(wc -l <"$work/stream")"
  awk '$1 != NR { exit 1 }' "$work/stream" || fail "the stream has a gap"
  [[ $(count_connections) == "$connections" ]] || fail "the talker has had to connect again"
  has_talked || fail "the talker has lost its connection"
}

# replace OLD NEW
replace() {
  await_worker "$2"
  worker_is "$1" '.actors > 0' || fail "node-$1 has no actor"
  kubectl drain "node-$1" --ignore-daemonsets --timeout 15m &>>"$work/drain.log"
  remove_node "$1"
  lost_nothing
}

has_restarted() { [[ $(kubectl get "$1" -o jsonpath='{.status.containerStatuses[0].restartCount} {.status.containerStatuses[0].ready}') == "$2 true" ]]; }

# kill_container N ends every process of the worker's container at once.
kill_container() {
  local pod id
  pod=$(worker_pod "$1")
  id=$(kubectl get "$pod" -o jsonpath='{.status.containerStatuses[0].containerID}')
  on "$1" ctr -n k8s.io tasks kill --all --signal KILL "${id#*//}"
  within 300 has_restarted "$pod" "$2"
}

# refuses_strangers shows the issuer a token of the workers' account that is bound to no pod, and one of another account.
refuses_strangers() {
  for account in stet-worker default; do
    [[ $(curl -sS -o /dev/null -w '%{http_code}' -X POST --cacert "$work/ca.pem" --connect-to ::stet-operator.stet.svc.cluster.local: \
      -H "Authorization: Bearer $(kubectl create token "$account" --audience stet)" https://issuer.stet:7309/bundle) == 403 ]] || fail "$account was not refused"
  done
}

# refuses TEXT VERB FLAG... wants Helm to fail with that text.
refuses() {
  if helm "$2" "${chart[@]}" "${@:3}" &>"$work/refusal.log" || ! grep -q "$1" "$work/refusal.log"; then fail "helm $2 has not said: $1"; fi
}

has_no_pods() { [[ -z $(kubectl get pods -o name) ]]; }

trap '(($? == 0)) || explain' EXIT
step "boot three nodes"
start_kubernetes
kubectl create namespace stet >/dev/null
for n in 12 13; do boot $n; done
if [[ ${1:-} == s3 ]]; then start_bucket; fi
add_volumes 6
add_worker 12 &
add_worker 13 &
add_native_node 11 topology.kubernetes.io/zone=zone-1

step "install the chart"
kubectl label namespace stet pod-security.kubernetes.io/enforce=baseline >/dev/null
refuses 'label it pod-security' install
kubectl label namespace stet pod-security.kubernetes.io/enforce=privileged --overwrite >/dev/null
helm install "${chart[@]}" >"$work/helm.log"
kubectl get secret stet-admin -o jsonpath='{.data.admin\.yaml}' | base64 -d >"$STET_CONFIG"
kubectl get configmap stet-ca -o jsonpath='{.data.ca\.pem}' >"$work/ca.pem"
await_worker 12
await_worker 13
refuses_strangers
boot 14
boot 15
start_actors
lost_nothing
add_worker 14 &
add_worker 15

step "replace node-12"
replace 12 14
step "replace node-13"
replace 13 15

host=$(host_of talker)
epoch=$(stet inspect talker -o json | jq .epoch)
step "kill the container of node-$host's worker three times"
for n in 1 2 3; do kill_container "$host" $n; done
lost_nothing
has talker ".epoch == $epoch" || fail "the talker was restored"

step "taint node-$host as Karpenter does"
kubectl taint node "node-$host" karpenter.sh/disrupted:NoSchedule >/dev/null
within 600 worker_is "$host" '.state == "drained"'
kubectl taint node "node-$host" karpenter.sh/disrupted- >/dev/null
await_worker "$host"
lost_nothing

step "upgrade the chart"
refuses 'put s3.endpoint and s3.bucket back' upgrade --set s3.bucket=other
helm upgrade "${chart[@]}" --set image=localhost/stet:2 >>"$work/helm.log"
kubectl rollout status daemonset,statefulset --timeout 20m >>"$work/helm.log"
await_worker 14
await_worker 15
lost_no_work
connect # The gateway and the egress node are new.
lost_nothing

step "replace the node of the other roles"
add_native_node 16 topology.kubernetes.io/zone=zone-1
kubectl drain node-11 --delete-emptydir-data --timeout 15m &>>"$work/drain.log"
kubectl rollout status statefulset --timeout 10m >>"$work/helm.log"
lost_no_work

host=$(host_of agent-1)
step "power node-$host off"
saved=$(stet checkpoint agent-1 -o json | jq .generation)
power_off "$host"
for actor in "${agents[@]}" talker; do within 600 has "$actor" ".state == \"running\" and .node != \"node-$host\""; done
has agent-1 ".restored_from >= $saved and .last_loss != null" || fail "agent-1 has lost what was saved, or reports no loss"
are_whole
kubectl delete "node/node-$host" >/dev/null
within 120 worker_is "$host" '. == null'

last=$((14 + 15 - host))
step "kill the process of node-$last's worker" # An emulated one may not be back within its lease, so test/e2e checks that nothing is lost.
before=$(on $last pgrep -f "'^/stet/stet worker'")
on $last kill -KILL "$before"
within 120 on $last "pgrep -f '^/stet/stet worker' | grep -qvx $before"
await_worker $last
are_whole

step "uninstall the chart"
for actor in "${agents[@]}" talker; do stet suspend "$actor" >/dev/null; done
helm uninstall stet >>"$work/helm.log"
within 600 has_no_pods
on $last '! pgrep -a stet' || fail "a process is left"

step "install it again"
helm install "${chart[@]}" >>"$work/helm.log"
await_worker $last
for agent in "${agents[@]}"; do stet resume "$agent" >/dev/null; done
are_whole
step PASS
