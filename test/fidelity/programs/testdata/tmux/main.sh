#!/bin/bash
# Vim inside tmux, with a client attached on a terminal. Every key must arrive once, and
# the editor's undo history must last.
# shellcheck source=test/fidelity/programs/testdata/laps.sh
. ./laps.sh

export TERM=xterm
# Vim 9.0 waits for a further key if it is held up for 1 ms as it begins to poll for one, on any host.
# So its stopwatch stands still here. See journal/fidelity-suites-rerun.md.
cc -shared -o still.so -x c - <<<'int gettimeofday(long *t, void *zone) { t[0] = t[1] = 0; return 0; }'
tmux new-session -d -s edit -x 80 -y 24 'LD_PRELOAD=./still.so exec vim -u NONE -N -c "set undolevels=1000000" notes'
tmux new-session -d -s view -x 80 -y 25 'TMUX= tmux attach -t edit'
shows() { tmux capture-pane -p -t view | grep -qF "$1"; }
saved() { [[ $(cat notes) == "$1" ]]; }
# explain shows how far the keys have come, and what Vim waits for.
explain() {
  set +e
  for session in view edit; do
    tmux capture-pane -p -t "$session" | tail -n 6
    stty -F "$(tmux display -p -t "$session" '#{pane_tty}')" | xargs
  done
  tail -n 1 notes
  ps -o stat,wchan:20,comm -p "$(pgrep -d, 'vim|tmux')"
}
trap '(($? == 0)) || explain' EXIT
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
