package fds

import (
	"slices"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/sysv"
)

// describeQueue names a POSIX message queue, and saves it if only descriptors lead to it.
func (c *capture) describeQueue(d *description, fd int) error {
	name, unlinked, err := sysv.QueueName(fd)
	d.Kind, d.Queue = KindQueue, fileref.Path(name)
	if err != nil || !unlinked {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.ContainsFunc(c.state.Queues, func(q *sysv.POSIXQueue) bool { return string(q.Name) == name }) {
		return nil
	}
	q, err := sysv.CaptureUnlinked(c.sb, c.procs[0], name, fd)
	c.state.Queues = append(c.state.Queues, q)
	return err
}
