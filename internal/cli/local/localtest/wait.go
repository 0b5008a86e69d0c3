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
