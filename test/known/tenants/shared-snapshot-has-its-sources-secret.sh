#!/bin/bash
# Promise (security.md, promise 10): a tenant reaches no other's actor; sharing gives only what is in the template.
# Trigger: an E2B sandbox has a background command, as a template with a server has, and its snapshot is shared. CONTROL=1: it has none yet.
# Seen: the tenant's copy has the source's whole ID, secret included, in /proc/PID/environ. That opens every port of the unshared source.
# Cause: e2b/process.go start gives each command E2B_SANDBOX_ID with the secret.
source "$(dirname "$0")/../lib.sh"
up --port 0 --workers 1
operator=$(stet token create --e2b) && token=$(stet token create --tenant acme) || broken "token create"
grep -q "E2B_API_URL='https://127.0.0.1:" <<<"$operator" || broken "no E2B_API_URL of this cluster"
if [[ ${E2B_MODULES:-} ]]; then ln -s "$E2B_MODULES" "$WORK/node_modules"; else npm install --silent --no-audit --no-fund --prefix "$WORK" e2b@2.68.0 || broken npm; fi
tenant() { (eval "$token"; timeout 100 "$STET" "$@"); }
domain=$(eval "$operator"; echo "$E2B_DOMAIN")
cat >"$WORK/a.mjs" <<'JS'
import { Sandbox } from 'e2b'
const s = await Sandbox.create(), serve = () => s.commands.run('python3 -m http.server 8000', { background: true, timeoutMs: 0 })
if (!process.env.CONTROL) await serve()
const { snapshotId } = await s.createSnapshot()
if (process.env.CONTROL) await serve()
await s.files.write('index.html', 'marker-after-sharing')
console.log(s.sandboxId, snapshotId)
process.exit(0)
JS
read -r id template < <(eval "$operator"; timeout 60 node "$WORK/a.mjs") && stet update "$template" --shared >/dev/null || broken share
get() { curl -fsS -m 10 --noproxy '*' -H "Host: 8000-$1.$domain" "http://127.0.0.1:${domain##*:}/" | grep marker-after-sharing; }
within 20 get "$id" || broken "the sandbox serves nothing"
tenant fork --template "$template" copy >/dev/null || broken fork
for found in $(tenant exec --user user copy -- sh -c 'cat /proc/[0-9]*/environ' 2>/dev/null | grep -aoE 'sbx[0-9a-z]+-[0-9a-f]+'); do
  page=$(get "$found" 2>/dev/null) && wrong "its copy's server let the tenant read '$page' from port 8000 of a sandbox that is not shared"
done
right "the copy has no other sandbox's ID"
