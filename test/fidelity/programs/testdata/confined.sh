#!/bin/bash
# A command for a sandbox that may write only to its working directory. It checks for two seconds that it is
# confined, while the actor has a server on port 8000, and then adds a line to the file "done".
set -eu
rights() { grep -E '^(Uid|Gid|Cap|NoNewPrivs|Seccomp|NSpid)' /proc/$$/status && cat /proc/$$/[ug]id_map && awk '{print $5, $6}' /proc/$$/mountinfo | grep -v '^/proc/[0-9]' | sort; }
before=$(rights)
for _ in {1..10}; do
  for escape in 'touch /app/escaped' 'touch ../escaped' 'touch /usr/escaped' 'exec 3<>/dev/tcp/127.0.0.1/8000' 'grep -qx init /proc/1/comm'; do
    if (eval "$escape") 2>/dev/null; then echo "escaped: $escape" && exit 1; fi
  done
  diff <(echo "$before") <(rights)
  sleep 0.2
done
echo >>"done"
