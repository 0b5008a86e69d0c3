#!/bin/bash
# A recovery of the store loses an actor's removal. Its head is back, but the controllers do not list it, so nobody can remove it again.
# Owed: it is listed, or its storage is freed.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
stet run --name agent --interval 0 -- sleep infinity >/dev/null || broken "run"
stet checkpoint agent >/dev/null || broken "checkpoint"
sleep 2
stet fault kill store-1 >/dev/null
stet rm agent >/dev/null || broken "rm"
for node in store-2 store-3; do stet fault wipe $node >/dev/null; done
for node in store-1 store-2 store-3; do stet fault start $node >/dev/null; done
within 60 sh -c "'$STET' node recover 2>&1 | grep -q 'left with one copy'" || broken "no damage is found"
stet node recover --accept-loss >/dev/null 2>&1 || broken "recover"

eval "$(stet s3-env)"
for _ in {1..20}; do
  stet inspect agent >/dev/null 2>&1 && right "the actor is listed again"
  list=$(curl -sf --cacert "$AWS_CA_BUNDLE" --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$AWS_ENDPOINT_URL/$STET_BUCKET?list-type=2&prefix=data") || broken "list"
  [[ $list == *'<Key>'* ]] || right "its storage is freed"
  sleep 1
done
wrong "the actor is not listed, and its objects are still stored"
