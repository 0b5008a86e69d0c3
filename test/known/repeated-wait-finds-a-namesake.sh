#!/bin/bash
# A wait that names only its command is repeated after a rollback, and gets the exit code of an earlier command of that name.
# shellcheck source=lib.sh
. "$(dirname "$0")/lib.sh"

up --port 0 --workers 1
eval "$(stet token create)"; key=$STET_API_KEY url=${STET_API_URL%%,*} ca=$STET_CA; unset STET_API_KEY STET_API_URL STET_CA
attempt() { curl -sS --noproxy '*' -m "$2" --cacert "$ca" -H "Authorization: Bearer $key" -H "Stet-Attempt: $1" "$url/stet.v1.CommandService/WaitCommand" --json '{"name":"a","id":"step"}' 2>&1; }
{
  stet run --name a -- sleep infinity && stet exec -d --session step a -- sh -c 'exit 7' && within 20 stet command wait a step &&
    stet checkpoint a --label before && stet command rm a step && stet exec -d --session step a -- sleep infinity
} >/dev/null || broken "the two steps"
first=$(attempt 1 1) && broken "the first attempt was answered: $first"
stet rollback a before >/dev/null || broken rollback
second=$(attempt 2 20)
[[ $second == *exitCode* ]] && wrong "the wait for a command that never ended gave $second"
[[ $second == *not_found* ]] || broken "$second"
right "the repetition gave $second"
