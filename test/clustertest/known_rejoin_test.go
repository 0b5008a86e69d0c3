//go:build known

package clustertest

import (
	"context"
	"testing"
	"time"
)

func TestKnownTwoControllersFromBackupsLeaveNoQuorum(t *testing.T) {
	c, _, _ := putTwoControllersBack(t)
	ctx, cancel := context.WithTimeout(c.ctx, 20*time.Second)
	defer cancel()
	if _, err := c.Run(ctx, specOf("b", "agent"), "", nil); err != nil {
		t.Errorf("a new actor gets: %v", err)
	}
}
