#!/bin/bash
# Has a new local cluster lose two store disks at random moments under load, and recovers it each time. Every generation that
# fsck then calls whole must restore, and so must each checkpoint that is acknowledged afterwards.
# A checkpoint may fail only of an actor that is named as damaged, or was fenced as it was being suspended.
# It needs root, python3 and jq.
#
# usage: recoveries.sh STET [ROUNDS [SEED]]
set -uo pipefail
binary=$(realpath "$1") rounds=${2:-20} work=$(mktemp -d) status=0 old=0 new=0 damaged=0
RANDOM=${3:-1}
unset STET_CONFIG STET_API_KEY STET_API_URL STET_CA
export STET_DIR=$work/cluster
stet() { timeout 90 "$binary" "$@"; }
quiet() { stet "$@" >/dev/null; }
wrong() { echo "BROKEN: $*" && status=1; }
trap 'touch "$work/calm"; quiet down --no-save; if ((status)); then echo "the logs are in $work"; else rm -rf "$work"; fi' EXIT

# It changes its memory and a file in step, and compares them whenever it finds the file "ask".
readonly program='
import os, random, time
memory = bytearray(os.urandom(4 << 20))
file = os.open("copy", os.O_RDWR | os.O_CREAT)
os.write(file, memory)
while True:
    at = random.randrange(len(memory) - 9999)
    memory[at:at + 9999] = part = os.urandom(9999)
    os.pwrite(file, part, at)
    if os.path.exists("ask"):
        open("answer.new", "w").write("same" if os.pread(file, len(memory), 0) == memory else "different")
        os.remove("ask"), os.rename("answer.new", "answer")
    time.sleep(0.03)'

# restores ACTOR GENERATION
restores() {
  local answer
  answer=$(quiet fork "$1" probe --generation "$2" 2>&1 && stet exec probe -- sh -c 'touch ask; until [ -e answer ]; do sleep 0.02; done; cat answer' 2>&1)
  quiet rm probe 2>/dev/null
  [[ $answer == same ]] || { wrong "generation $2 of $1: $answer"; return 1; }
}

# stir ACTOR makes calls until the disks are lost. Any may fail.
stir() {
  until [[ -e $work/calm ]]; do
    case $((RANDOM % 7)) in
      0) stet move "$1" ;;
      1) stet suspend "$1" && stet resume "$1" ;;
      2) stet fork "$1" "$1-fork" ;;
      3) stet rollback "$1" "$(stet history "$1" -o json | jq '.[0].generation')" ;;
      4) stet checkpoint "$1" --label "l$((RANDOM % 3))" ;;
      *) stet checkpoint "$1" ;;
    esac
    sleep 0.1
  done >/dev/null 2>&1
}

moment() { sleep "$((RANDOM % 2)).$((RANDOM % 10))"; }

# lose_disks leaves store-1, which is level, has been away, or lacks some of its data.
lose_disks() {
  moment
  if (($1 % 3 == 1)); then quiet fault kill store-1; fi
  moment
  quiet fault wipe store-2 &
  quiet fault wipe store-3
  wait $!
  touch "$work/calm"
  if (($1 % 3 == 2)); then
    quiet fault kill store-1
    find "$STET_DIR/nodes/store-1/data" -type f -newer "$work/round" -not -path '*/segments/*' | shuf -n 2 | xargs -r rm
  fi
  for node in store-1 store-2 store-3; do quiet fault start $node 2>/dev/null; done
}

recover() {
  for _ in {1..60}; do stet node recover --accept-loss >"$work/recovery-$1" 2>&1 && return; sleep 1; done
  return 1
}

# verify ACTOR. It has no routine checkpoints, so its history stands still but for what a recovery asks of it.
verify() {
  local kept problems generation
  kept=$(stet history "$1" -o json 2>/dev/null | jq '.[].generation') || return 0 # Its head is lost.
  problems=$(stet fsck "$1" -o json 2>/dev/null | jq -r '.[].problems[]')
  for generation in $kept; do
    if [[ $problems == *"generation $generation:"* ]]; then
      damaged=$((damaged + 1))
    else
      restores "$1" "$generation" && old=$((old + 1))
    fi
  done
  if generation=$(timeout 20 "$binary" checkpoint "$1" -o json 2>"$work/refusal" | jq -e .generation); then
    restores "$1" "$generation" && new=$((new + 1))
    return
  fi
  echo "no checkpoint of $1 ($(stet inspect "$1" -o json | jq -r .state)): $(<"$work/refusal")"
  grep -q "lost its worker before it was suspended" "$work/refusal" && grep "^$1 .* fenced" "$work/recovery-$round" && return
  # A fork that was made of a damaged generation after the recovery is named only by fsck.
  grep "^$1 .*; lost " "$work/recovery-$round" || grep "^generation ${kept##*$'\n'}:" <<<"$problems" || wrong "nothing says that $1 has lost anything"
}

quiet up --port 0 --workers 2 || exit 2
for ((round = 0; round < rounds; round++)); do
  rm -f "$work/calm" && touch "$work/round"
  for actor in a b; do
    quiet run --name "$actor$round" --interval 0 -- python3 -c "$program" && quiet checkpoint "$actor$round" || exit 2
    stir "$actor$round" &
  done
  lose_disks "$round"
  recover "$round" || { wrong "no recovery: $(<"$work/recovery-$round")"; break; }
  wait
  for actor in $(stet ls -o json | jq -r '.[].name'); do verify "$actor"; done
  for actor in $(stet ls -o json | jq -r '.[].name'); do quiet rm "$actor"; done
  until stet node ls -o json | jq -e 'all(.state == "ready")' >/dev/null; do sleep 0.5; done
  echo "round $((round + 1)): restored $old kept generations and $new new ones; fsck named $damaged"
done
exit $status
