#!/bin/bash
# Owed (security.md, deploy.md): a stolen bundle is revoked, and a worker that was broken into gets actors only "until it is revoked".
# Trigger: whoever has the bundle keeps that node running. Here a worker, a gateway and a controller are simply left up.
# Got: `revoke` sends the admin to `node rm`, and `node rm` refuses a node that is not down. No command ends the bundle.
# Cause: nodeService.Revoke refuses every listed node, and removeNode all that answer. CONTROL=1 pauses each node for the removal.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 2
state() { timeout 20 "$STET" node ls -o json | jq -r ".[] | select(.name == \"$1\") | .state"; }
is_down() { [[ $(state "$1") == down ]]; }
is_out() { local now; now=$(state "$1") && [[ $now == "" || $now == down ]]; }
stet node drain worker-2 >/dev/null || broken "drain"
for node in worker-2 gateway-1 controller-3; do
  [[ -z ${CONTROL:-} ]] || { stet fault pause $node >/dev/null && within 60 is_down $node || broken "pause"; }
  revoked() {
    for call in "revoke ${node%-*} $node" "node rm $node" "revoke --force ${node%-*} $node" "node rm --force $node"; do
      timeout 60 "$STET" $call && return
    done >"$WORK/said" 2>&1
  }
  within 15 revoked || wrong "$node cannot be revoked: $(head -2 "$WORK/said" | paste -sd ' ')"
  [[ -z ${CONTROL:-} ]] || { stet fault resume $node >/dev/null; sleep 5; }
  within 30 is_out $node || wrong "$node is $(state $node) after its revocation"
done
right "each node was revoked, and is refused"
