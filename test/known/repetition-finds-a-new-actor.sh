#!/bin/bash
# A call is repeated after its actor was replaced by another of that name, and after a change of leader.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
attempt() {
  curl -fsS --noproxy '*' -m 30 --cacert "$ca" -H "Authorization: Bearer $key" -H "Stet-Attempt: $1" -H "Stet-Waited: $(((SECONDS - began) * 1000))" \
    "$url/stet.v1.FileService/MakeDirectory" --json '{"name":"a","path":"made","requestId":"r"}' 2>&1
}
stet run --name a -- sleep infinity >/dev/null || broken run
began=$SECONDS
{ attempt 1 && sleep 3 && stet rm a && stet run --name a -- sleep infinity; } >/dev/null || broken "the first try"
for verb in kill start; do
  for node in controller-{1,2,3}; do stet fault "$verb" "$node" >/dev/null; done
done
within 60 stet exec a -- true || broken "the controllers are not back"
second=$(attempt 2)
stet exec a -- test -e made && wrong "the repetition has changed the new actor"
right "the repetition gave $second"
