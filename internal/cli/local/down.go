package local

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
)

// Down saves the actors if save is set, and then removes everything that the
// cluster in dir has on the host, other than that directory. It stops the
// cluster even if some actors cannot be saved, and names those. If it cannot tell which were saved, it stops nothing.
func Down(ctx context.Context, dir string, save bool, r Reporter) error {
	return exclusive(ctx, dir, func(c *cluster) error {
		var unsaved, failure error
		if hub, err := c.hubNamespace(); err == nil {
			defer hub.Close()
			if save && c.exists {
				unsaved, failure = c.halt(ctx, hub, r)
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%w; 'stet up' brings back the actors that were stopped", context.Cause(ctx))
		}
		if failure != nil {
			return fmt.Errorf("the nodes stay up, as the actors could not be saved ('stet down --no-save' stops them anyway): %w", failure)
		}
		r.Step("stopping the nodes")
		if err := c.destroy(); err != nil || unsaved == nil {
			return err
		}
		return fmt.Errorf("the cluster is down, but actors will come back from their last checkpoints: %w", unsaved)
	})
}

// halt saves and stops the actors, first mending whatever that depends on. Its first result names those that it has stopped unsaved.
func (c *cluster) halt(ctx context.Context, hub *os.File, r Reporter) (_, _ error) {
	if err := c.launch(ctx, hub, c.servers(), nil, r); awaitsOperator(err) {
		return nil, errors.New("the store waits for 'stet node recover'")
	} else if err != nil {
		return nil, err
	}
	api, err := c.client()
	if err != nil {
		return nil, err
	}
	defer api.Close()
	r.Step("saving the actors")
	unsaved, err := api.Halt(ctx)
	if err != nil {
		return nil, err
	}
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(unsaved)) {
		failures = append(failures, fmt.Errorf("%s was not saved: %s", name, unsaved[name]))
	}
	return errors.Join(failures...), nil
}

// destroy kills whatever runs, and removes the cluster's cgroups. Its namespaces,
// and with them its mounts, devices and rules, end with their last process.
func (c *cluster) destroy() error {
	return errors.Join(each(c.nodes(), c.powerOff), group{c.Cgroup}.destroy())
}
