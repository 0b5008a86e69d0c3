package rpc

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// SweepPattern has any controller delete what an actor no longer needs, for a worker that may not.
const SweepPattern = "POST /sweep/{id}"

// Sweep asks that of one controller.
func (c *Controllers) Sweep(ctx context.Context, id string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, ControllersURL+"/sweep/"+id, nil)
	if err != nil {
		return err
	}
	res, err := c.Do(req)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if res.StatusCode != http.StatusNoContent {
		why, _ := io.ReadAll(io.LimitReader(res.Body, 1<<10)) // The status says enough without it.
		return fmt.Errorf("a controller's sweep: %s: %s", res.Status, why)
	}
	return nil
}
