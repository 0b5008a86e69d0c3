#!/bin/bash
# A self-checking agent. workloads.go describes what it does. This process holds the
# context, build.sh the workspace, and serve.pl passes requests on as lines.
set -u
export LC_ALL=C
: "${MEMORY_MIB:=64}" "${RATE_KIB:=5120}" "${SLEEP_MS:=1}"
mkfifo requests replies checked wanted noise rates
exec 3<>requests 4<>replies 5<>checked 6<>wanted 7<>noise 8<>rates
perl noise.pl <&6 >&7 &
bash build.sh &
builder=$!

# A chunk is 64 KiB from noise.pl. Its checksum is kept with its version.
renew() { # CHUNK
  local sum
  echo new >&6
  read -r sum <&7
  read -r -N 65536 "context[$1]" <&7
  sums[$1]=${versions[$1]}:$sum
}

visit() { # CHUNK REWRITE
  local sum
  printf 'sum\n%s' "${context[$1]}" >&6
  read -r sum <&7
  [[ ${sums[$1]} == "${versions[$1]}:$sum" ]] || bad=${bad:-"chunk $1 is wrong"}
  if (($2)); then
    ((versions[$1]++, writes++))
    renew "$1"
  fi
}

set_pace() { # RATE_KIB/SLEEP_MS
  RATE_KIB=${1%/*} SLEEP_MS=${1#*/}
  printf -v rest '%d.%03d1' $((SLEEP_MS / 1000)) $((SLEEP_MS % 1000))
  echo "$RATE_KIB" >&8
}

context=() chunks=$((MEMORY_MIB * 16))
for ((i = 0; i < chunks; i++)); do
  versions[i]=0
  renew "$i"
done
read -r bad <&5
perl serve.pl <&4 >&3 &

check() {
  local sum=0 problem
  touch check-wanted
  for ((i = 0; i < chunks; i++)); do
    visit "$i" 0
    ((sum += versions[i]))
  done
  ((sum == writes)) || bad=${bad:-"the versions disagree with their count"}
  read -r problem <&5
  bad=${bad:-$problem}
  last=${EPOCHREALTIME/./}
}

turn=0 writes=0 debt=0 gap=0 last=${EPOCHREALTIME/./}
set_pace "$RATE_KIB/$SLEEP_MS"
while :; do
  now=${EPOCHREALTIME/./}
  ((took = now - last, last = now, turn++, gap = took - SLEEP_MS * 1000 > gap ? took - SLEEP_MS * 1000 : gap))
  ((debt += took * RATE_KIB * 7 / 8 / 64, debt = debt > 4000000 ? 4000000 : debt))
  for (( ; debt >= 1000000; debt -= 1000000)); do visit $((SRANDOM % chunks)) 1; done
  # A timed read can lose what arrives just as it ends, so this one waits on a silent pipe.
  read -r -t "$rest" <&5
  if read -r -t 0 <&3; then
    read -r path <&3
    kill -0 "$builder" || bad=${bad:-"the build loop died"}
    [[ $path == /check && -z $bad ]] && check
    [[ $path == /pace/* ]] && set_pace "${path#/pace/}"
    echo "{\"turn\":$turn,\"gap_ms\":${gap}e-3,\"bad\":\"$bad\"}" >&4
    gap=0
  fi
done
