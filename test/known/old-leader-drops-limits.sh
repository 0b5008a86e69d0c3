#!/bin/bash
# In an upgrade from 5cecbc3, whose controller still leads, a program calls the API by itself and asks for a limit.
# Owed: the call is refused, or the actor has the limit. STET_OLD names a binary of that commit; otherwise one is built.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

old=${STET_OLD:-$WORK/stet-old}
[[ -x $old ]] || (mkdir "$WORK/old" && git archive 5cecbc3 | tar -xC "$WORK/old" && CGO_ENABLED=0 go build -C "$WORK/old" -o "$old" ./cmd/stet) || broken "no earlier binary"
"$old" up --port 0 --workers 1 >"$WORK/up.log" 2>&1 || broken "the earlier release's up"
# shellcheck disable=SC2317 # It is called by within.
ready() { [[ $(stet node ls -o json | jq -r '[.[].state] | unique | join(" ")') == ready ]]; }
follower=$(stet node ls -o json | jq -r 'first(.[] | select(.role == "controller" and .detail != "leader")).name')
for node in store-{1,2,3} "$follower"; do
  { stet fault kill "$node" && stet fault start "$node" && within 60 ready; } >/dev/null || broken "upgrade $node"
done

sed -n '/-----BEGIN/,/-----END/s/^ *//p' "$STET_DIR/admin.yaml" >"$WORK/admin.pem"
address=$(sed -n '/^controllers:/,/^[a-z]/p' "$STET_DIR/admin.yaml" | grep -oE '127\.0\.0\.1:[0-9]+' | sed -n "${follower#controller-}p")
[[ $address ]] || broken "no address of $follower"
said=$(curl -sS -m 60 --noproxy '*' --cacert "$STET_DIR/ca.pem" --cert "$WORK/admin.pem" "https://$address/stet.v1.StetService/Run" \
  --json '{"spec": {"name": "a", "args": ["sleep", "infinity"], "cpus": 0.5}}') || broken "the call"
[[ $(jq .actor <<<"$said") == null || $(jq .actor.spec.cpus <<<"$said") == 0.5 ]] && right "$said"
wrong "the call succeeded through $follower, and the actor has no limit"
