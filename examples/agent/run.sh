#!/bin/bash
# Runs the agent from the command line. Start it in this directory.
set -euo pipefail

name=agent-$$
stet run --name "$name" --copy app --env "MODEL_URL=${MODEL_URL:-}" -- sleep infinity >&2
trap 'stet rm "$name" >&2' EXIT
stet exec --detach --session agent "$name" -- python3 agent.py >&2
stet exec --session agent "$name"
stet checkpoint "$name" >&2
stet exec "$name" -- cat result.txt
