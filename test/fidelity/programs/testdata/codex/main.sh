#!/bin/bash
# Codex with its default sandbox. In each lap a model, which the actor serves itself, has it run confined.sh.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

mkdir -p ~/.codex work
cp config.toml ~/.codex
git init -q work
node model.mjs &
await curl -s http://127.0.0.1:8000/

turn() {
  node_modules/.bin/codex exec --sandbox workspace-write --cd work "do the work" </dev/null >turn.log 2>&1
  same "$(wc -l <work/done)" "$lap" || { cat turn.log && false; }
}
laps turn
