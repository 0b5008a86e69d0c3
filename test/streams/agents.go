package main

import (
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// agents has four agents take their turns while they are moved. None can finish before the last move.
func (t *trial) agents() (string, error) {
	var names []string
	var starting errgroup.Group
	each := (t.turns + 3) / 4
	for language, program := range map[string][]string{"python": {"python/bin/python", "agent.py"}, "node": {"node", "agent.mjs"}} {
		for _, maker := range []string{"openai", "anthropic"} {
			name := language + "-" + maker
			names = append(names, name)
			defer t.remove(name)
			starting.Go(func() error { return t.start(name, program[0], program[1], maker, name, fmt.Sprint(each)) })
		}
	}
	if err := starting.Wait(); err != nil {
		return "", err
	}
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(100 * time.Millisecond) {
		if asked, _ := t.server.questions(); asked == len(names) {
			break
		}
	}
	drains := 0
	for move := range t.moves {
		t.server.allowed.Store(int64(move * each / t.moves))
		name, drain := names[move%len(names)], t.drainEvery > 0 && (move+1)%t.drainEvery == 0
		if err := t.displace(name, drain); err != nil {
			if a, _ := t.inspect(name); a.ExitCode != nil {
				_, err = t.awaitSuccess(name)
			}
			return "", fmt.Errorf("move %d: %w", move, err)
		}
		if drain {
			drains++
		}
	}
	t.server.allowed.Store(int64(each))
	for _, name := range names {
		if _, err := t.awaitSuccess(name); err != nil {
			return "", err
		}
	}
	asked, repeated := t.server.questions()
	if asked != each*len(names) || repeated > 0 {
		return "", fmt.Errorf("%d of %d questions were asked, and %d more than once", asked, each*len(names), repeated)
	}
	return fmt.Sprintf("%d turns through %d moves and %d drains, with no error and no request repeated", asked, t.moves-drains, drains), nil
}
