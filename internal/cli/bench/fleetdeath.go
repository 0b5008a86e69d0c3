package bench

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// Deaths runs a group on one worker, and measures so many deaths of its host. Before each, the agents are
// brought back there and left alone for the calm period. The command must silence that host at once,
// and return when its worker is ready again.
func (f Fleet) Deaths(ctx context.Context, g Group, worker string, count int, calm time.Duration, command []string) ([]Figure, error) {
	t := &trial{Bench: &Bench{Client: f.Client}, subject: worker}
	kill := func(ctx context.Context) error {
		cmd := exec.CommandContext(ctx, command[0], command[1:]...)
		cmd.Stderr = os.Stderr
		return cmd.Run()
	}
	err := t.start(ctx, g, worker, 0)
	for i := 0; i < count && err == nil; i++ {
		slog.Info("host death", "number", i+1)
		if err = t.gather(ctx); err == nil {
			err = timers.Sleep(ctx, calm)
		}
		if err == nil {
			err = t.measureDeath(ctx, kill)
		}
		if err == nil {
			err = t.check(ctx)
		}
	}
	if err != nil {
		return t.figures(g.Name), fmt.Errorf("deaths of %s: %w", worker, err)
	}
	return t.figures(g.Name), t.remove(ctx)
}
