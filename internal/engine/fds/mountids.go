package fds

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/engine/obstacle"
)

// The kernel numbers mounts for the whole machine, so a restore gives them other ids. A program that has just opened a file which
// shows those is likely to compare two readings, as Codex does before each command. A cut is tried again until it is done, but only a few times.

var showsMountIDs = regexp.MustCompile(`^/(proc|\.stet/\d+)/\d+/(task/\d+/)?(mountinfo|fdinfo/\d+)$`)

// Cuts wait for so many attempts, within mountIDTime. If that was in vain, none waits for mountIDRest.
const mountIDTries, mountIDTime, mountIDRest = 8, time.Second, 30 * time.Second

// A mountIDWait is what the cuts of one actor remember of that.
type mountIDWait struct {
	held         []uint64 // The kernel's addresses of the descriptions that the last cut has saved.
	tries        int
	began, ended time.Time
}

// wanted reports whether a cut that finds those descriptions is to be tried again.
func (w *mountIDWait) wanted(open []uint64, now time.Time) bool {
	if now.Sub(w.ended) >= mountIDRest && slices.ContainsFunc(open, func(d uint64) bool { return !slices.Contains(w.held, d) }) {
		if w.tries == 0 {
			w.began = now
		}
		if w.tries++; w.tries <= mountIDTries && now.Sub(w.began) < mountIDTime {
			return true
		}
		w.ended = now
	}
	w.held, w.tries = open, 0
	return false
}

func (c *capture) awaitMountIDs() error {
	const most = 64 // A program with more is not about to close them.
	var open []uint64
	for _, d := range c.descs {
		if d.showsMountIDs && len(open) < most {
			open = append(open, d.address)
		}
	}
	if c.mountIDs.wanted(open, time.Now()) {
		return fmt.Errorf("the ids of mounts are being read: %w", obstacle.Busy)
	}
	return nil
}
