# Sourced after lib.sh. Mixes the controllers of two releases.
source "$(dirname "$0")/old.inc"
declare -A release_of=([controller-1]=old [controller-2]=old [controller-3]=old)
install() { release_of[$2]=$1; replace "$1" "$2" || broken "cannot replace $2"; }  # install stet|old CONTROLLER
# elect CONTROLLER: restart whoever leads, from its own release, until that one does.
elect() {
  for _ in {1..25}; do
    within 30 find_leader || broken "no leader"
    [[ $leader == "$1" ]] && return
    install "${release_of[$leader]}" "$leader"
  done
  broken "$1 was never elected"
}
url() { stet inspect "$1" -o json | grep -o 'http://127[^"]*' | head -1; }
