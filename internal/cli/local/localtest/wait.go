package localtest

import (
	"context"
	"fmt"
	"io"
	"net/http"
)

// AwaitReady returns once every node is ready.
func (c *Cluster) AwaitReady() {
	c.Eventually(func() error {
		var nodes []struct{ Name, State string }
		c.JSON(&nodes, "node", "ls")
		for _, n := range nodes {
			if n.State != "ready" {
				return fmt.Errorf("%s is %s", n.Name, n.State)
			}
		}
		return nil
	})
}

// CrashWorker kills a worker's process, and returns once the next one has taken every actor back. It has only the rest
// of a lease for that, which a busy machine can miss. So the other workers, which must be empty, are cordoned meanwhile.
func (c *Cluster) CrashWorker(name string) {
	c.t.Helper()
	var nodes []struct{ Name, Role string }
	c.JSON(&nodes, "node", "ls")
	var others []string
	for _, n := range nodes {
		if n.Role == "worker" && n.Name != name {
			others = append(others, n.Name)
		}
	}
	c.Run(append([]string{"node", "drain"}, others...)...)
	var actors []Actor
	c.JSON(&actors, "ls")
	c.Run("fault", "restart", name)
	c.Eventually(func() error { _, err := c.Try("node", "health", name); return err })
	for _, before := range actors {
		if now := c.Await(before.Name, func(a Actor) bool { return a.State == before.State }); now.Epoch != before.Epoch {
			c.t.Fatalf("it is another instance: %+v", now)
		}
	}
	c.Run(append([]string{"node", "uncordon"}, others...)...)
	c.AwaitReady()
}

// Fetch returns the body of a URL. Any status but 200 is an error.
func Fetch(ctx context.Context, url string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, Patience)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	res, err := http.DefaultClient.Do(req)
	if err != nil {
		return "", err
	}
	defer res.Body.Close()
	body, err := io.ReadAll(res.Body)
	if err == nil && res.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s", res.Status, body)
	}
	return string(body), err
}
