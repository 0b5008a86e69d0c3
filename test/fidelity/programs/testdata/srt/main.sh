#!/bin/bash
# Anthropic's sandbox-runtime, which runs a second sandbox inside bubblewrap's, and mounts its proxy's sockets in them.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

mkdir work
echo '{"network": {"allowedDomains": ["127.0.0.1"], "deniedDomains": []}, "filesystem": {"denyRead": ["/root"], "allowWrite": ["."], "denyWrite": []}}' >settings.json
python3 -m http.server --bind 127.0.0.1 8000 2>/dev/null &
await curl -s http://127.0.0.1:8000/
cd work

command_in_sandbox() {
  ../node_modules/.bin/srt --settings ../settings.json -c "bash /app/confined.sh && curl -fsS --noproxy '' -o fetched http://127.0.0.1:8000/main.sh"
  cmp fetched ../main.sh
  rm fetched
  same "$(wc -l <"done")" "$lap"
}
laps command_in_sandbox
