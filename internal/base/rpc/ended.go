package rpc

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

// EndedPattern is answered by a controller with 410 if it is certain that no instance carries on from that epoch of an actor.
const EndedPattern = "GET /ended/{id}/{epoch}"

// Ended asks that of one controller, and turns to the next unless the answer is yes.
func (c *Controllers) Ended(ctx context.Context, id string, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/ended/%s/%d", ControllersURL, id, epoch), nil)
	if err != nil {
		return false
	}
	if res, err := c.Do(req); err == nil {
		if res.Body.Close(); res.StatusCode == http.StatusGone {
			return true
		}
	}
	c.Rotate()
	return false
}
