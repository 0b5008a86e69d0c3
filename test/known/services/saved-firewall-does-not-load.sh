#!/bin/bash
# Promise (deploy): a worker lives beside "a firewall of your own" and its reloads, and an actor's rules hold.
# Trigger: the host's ruleset is saved with `nft list ruleset`, as nftables' manual has it, and loaded again. In between an actor gets `--outbound none`.
# Seen: none of the file loads, so after a reboot the host would have no firewall. Cause: installRules names a chain `policy`, a keyword of nft.
# If it did load, mendRules, which looks only at the tables' names, would keep the old rules. Needs `nft`.
source "$(dirname "$0")/../lib.sh"
source "$(dirname "$0")/../outside.sh"
command -v nft >/dev/null || broken "no nft"
nsenter -t $far -n /usr/bin/python3 -m http.server -d /dev -b 198.51.100.2 80 >/dev/null 2>&1 &
up --port 0 --workers 1 --egress-netns /proc/$near/ns/net --resolvers 198.51.100.2
host=$(pgrep -fx "stet-node $(realpath "$STET_DIR") worker-1") || broken "no worker"
reaches() { stet exec "$1" -- curl --noproxy '*' -sS -m 4 -o /dev/null http://198.51.100.2/; }
stet run --name a --outbound 198.51.100.2 -- sleep infinity >/dev/null && stet run --name b -- sleep infinity >/dev/null && within 10 reaches a || broken "run"
nsenter -t $host -n nft 'add table inet own; add chain inet own input { type filter hook input priority 0; }; add rule inet own input tcp dport 23 drop' || broken "nft"
what=ruleset; [[ ${CONTROL:-} ]] && what='table inet own'
{ echo 'flush ruleset'; nsenter -t $host -n nft list $what; } >"$WORK/nftables.conf"
stet update a --outbound none >/dev/null && ! reaches a 2>/dev/null || broken "update"
nsenter -t $host -n nft -f "$WORK/nftables.conf" 2>"$WORK/error" || wrong "the saved ruleset does not load: $(grep -m1 -A1 Error "$WORK/error" | sed 's/.*Error: //' | tr -s '\n\t' ' ')"
sleep 3
reaches a 2>/dev/null && wrong "after the reload an actor with outbound $(field a outbound | jq -c .) reaches the outside"
error=$(reaches b 2>&1) || wrong "after the reload an actor without rules reaches nothing: $error"
right "the rules hold after the reload"
