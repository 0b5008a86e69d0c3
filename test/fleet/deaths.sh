#!/bin/bash
# Runs the main job on separate machines: workers with the reference mix die one after another, and their actors scatter.
#
# usage: deaths.sh plan DIR CONTROL_HOST STORE_HOST,... WORKER_HOST,...
#        deaths.sh run DIR HOST START RESULTS LINK DISK
#
# DIR holds the binaries stet and fleet, and plan adds the cluster's bundles. Copy it to every machine, and run the second line
# on all at once, as root. START is the present Unix time, the same for all, whose clocks must agree. LINK and DISK name the
# machine's devices, such as eth0 and vda. Then gather every machine's RESULTS in one directory, for "fleet account".
#
# A worker dies by dropping all that it sends on Stet's ports. It returns 20 s later, when its actors have gone.
# With REFILL, they are moved back so many seconds after the death, as new actors would fill it in a real fleet.
# After the last death, some workers are drained. The other machines may be stopped once the controller's script has ended.
set -euo pipefail
: "${ACTORS:=144}" "${BURSTING:=8}" "${HOT_FILES:=5120}" "${DEATHS:=18}" "${PERIOD:=25}" "${REFILL:=0}" "${DRAINED:=3}" "${WARM_UP:=130}" "${AS_S3:=false}"
verb=$1 dir=$(realpath "$2")
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
export STET_DIR=$dir/cluster

if [[ $verb == plan ]]; then
  "$dir/stet" init --controllers "$3" --gateways "$3" --stores "$4" --workers "$5"
  {
    echo "$3 controller 1"
    tr , '\n' <<<"$4" | awk '{ print $1, "store", NR }'
    tr , '\n' <<<"$5" | awk '{ print $1, "worker", NR }'
  } >"$dir/machines"
  exit
fi

host=$3 first=$(($4 + WARM_UP)) results=$5
end=$((first + DEATHS * PERIOD + 300))
read -r _ role number < <(awk -v host="$host" '$1 == host' "$dir/machines")
mapfile -t workers < <(awk '$2 == "worker" { print "worker-" $3 }' "$dir/machines")
data=$(mktemp -d /var/tmp/stet-deaths-XXXXXX)
trap '{ jobs -p | xargs -r kill -9 || true; wait; } 2>/dev/null; rm -rf "$data"' EXIT

sleep_until() { sleep "$(awk -v at="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (at > now ? at - now : 0) }')"; }

start() {
  local role=$1
  shift
  "$dir/stet" "$role" -c "$STET_DIR/bundles/$role-$number.yaml" --dir "$data/$role" -o json "$@" 2>"$results/$role-$number.log" &
}

silence() {
  ip -batch - <<END
rule $1 ipproto tcp dport 7300-7310 blackhole
rule $1 ipproto tcp sport 7300-7310 blackhole
END
}

"$dir/fleet" sample "$6" "$7" >"$results/$role-$number.samples" &
case $role in
store)
  start store --as-s3="$AS_S3" --zone "zone-$((number % 3))"
  ;;
worker)
  # Each has its share of the reference worker's budget: 100 MB/s for 75 actors.
  start worker --zone "zone-$((number % 3))" --bandwidth $((100000000 * (ACTORS + BURSTING) / 75 / ${#workers[@]}))
  if ((number <= DEATHS)); then
    sleep_until $((first + (number - 1) * PERIOD))
    silence add
    sleep 20
    silence del
  fi
  ;;
controller)
  start controller --as-s3="$AS_S3"
  start gateway
  until [[ $("$dir/stet" node ls | grep -cw ready) -gt $(wc -l <"$dir/machines") ]]; do
    ((EPOCHSECONDS < first))
    sleep 1
  done
  SSL_CERT_FILE=$STET_DIR/ca.pem "$dir/fleet" --admin "$STET_DIR/admin.yaml" --languages c,node,python --actors "$ACTORS" --bursting "$BURSTING" --files 200 --hot-files "$HOT_FILES" \
    --deaths "$DEATHS" --drained "$DRAINED" --period "${PERIOD}s" --refill "${REFILL}s" --record "$results/failovers" deaths "$first" "${workers[@]}" >"$results/figures" 2>"$results/fleet.out"
  ;;
esac
[[ $role == controller ]] || sleep_until "$end"
