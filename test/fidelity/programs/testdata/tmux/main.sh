#!/bin/bash
# Vim inside tmux, with a client attached on a terminal. Every key must arrive once, and
# the editor's undo history must last.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

export TERM=xterm
tmux new-session -d -s edit -x 80 -y 24 'vim -u NONE -N -c "set undolevels=1000000" notes'
tmux new-session -d -s view -x 80 -y 25 'TMUX= tmux attach -t edit'
shows() { tmux capture-pane -p -t view | grep -qF "$1"; }
saved() { [[ $(cat notes) == "$1" ]]; }
await shows '"notes"'
type_line() {
  tmux send-keys -t view o "line $lap." C-\\ C-n
  await shows "line $lap."
  tmux send-keys -t view :w Enter
  await saved "$(echo && seq -f 'line %.0f.' "$lap")"
  sleep 0.1
}
laps type_line
tmux send-keys -t view ':undo 1' Enter :wq Enter
await saved $'\nline 1.'
