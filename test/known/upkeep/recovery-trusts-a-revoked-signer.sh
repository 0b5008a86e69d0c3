#!/bin/bash
# Owed (security.md, Imports): after `key trust --revoke` tenants cannot import that signer's files; a recovery names what it undoes.
# Trigger: back up the store, revoke the trust in another cluster, put the backup back and run `node recover`.
# Got: tenants import that cluster's files again, and neither `recover` nor the manual says so. Tokens and bundles stay revoked.
# Cause: the trust is only the object access/signers/HEX (service/keys.go), which no recovery mends. CONTROL=1 revokes before the backup.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/backup.inc"
up --port 0 --workers 1
stet run --name a -- sleep infinity >/dev/null && stet export a "$WORK/a.stet" >/dev/null || broken "export"
signer=$(stet key status -o json | jq -r .signer)
stet down --no-save >/dev/null && rm -rf "$STET_DIR" || broken "down"

up --port 0 --workers 1
tenant() { (eval "$(stet token create --tenant acme 2>/dev/null)"; export STET_CA=$STET_DIR/ca.pem; timeout 100 "$STET" "$@"); }
stet key trust "$signer" >/dev/null && tenant import first "$WORK/a.stet" >/dev/null || broken "trust"
[[ -n ${CONTROL:-} ]] || back_up
stet key trust --revoke "$signer" >/dev/null || broken "revoke"
[[ -z ${CONTROL:-} ]] || back_up
tenant import second "$WORK/a.stet" 2>&1 | grep -q 'trusts' || broken "the revocation has no effect"
put_back
sleep 10
grep -q "${signer:0:16}" "$WORK/recover.log" && right "the recovery names the signer"
error=$(tenant import third "$WORK/a.stet" 2>&1) && wrong "a tenant has imported the file of a revoked signer; $(stet key status | grep trusts)"
grep -q trusts <<<"$error" || broken "import: $error"
right "the signer stays revoked"
