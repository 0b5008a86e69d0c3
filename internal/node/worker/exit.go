package worker

import (
	"context"
	"log/slog"
)

// recordExit commits a program's exit, and then sends the durable replies that no checkpoint had let through.
func (r *running) recordExit(ctx context.Context, commit func() error) error {
	overdue := r.connections.Overdue()
	if err := commit(); err != nil || overdue == nil {
		return err
	}
	netns, err := r.NetNS()
	if err == nil {
		defer netns.Close()
		err = overdue.Flush(ctx, netns)
	}
	if err != nil {
		slog.Warn("send the last replies of an exited actor", "actor", r.ID(), "error", err)
	}
	return nil
}
