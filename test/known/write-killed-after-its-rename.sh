#!/bin/bash
# The script of a PUT is killed between its rename and its exit, as for want of memory. The call's repetition writes the file a second time.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
put() { curl -sS --noproxy '*' -m 20 --cacert "$ca" -H "Authorization: Bearer $key" "$url/stet.v1.FileService/Content?name=a&path=note&request_id=r" -X PUT -d put 2>&1; }
stet run --name a -- sleep infinity >/dev/null || broken run
# shellcheck disable=SC2016 # The actor expands it.
stet exec a -- sh -c 'printf "%s\n" "#!/bin/sh" "$1" >/usr/local/bin/mv; chmod +x /usr/local/bin/mv' sh '/bin/mv "$@"; rm "$0"; kill -9 $PPID' || broken "the stand-in for mv"
first=$(put)
[[ $(stet exec a -- cat note) == put ]] || broken "the first try gave $first"
stet exec a -- sh -c 'echo later >note' || broken "the later write"
# shellcheck disable=SC2317 # within calls it.
replaced() { put; [[ $(stet exec a -- cat note) != later ]]; }
within 3 replaced && wrong "the first try took effect and gave $first, and its repetition has replaced a later write"
right "the later write stands"
