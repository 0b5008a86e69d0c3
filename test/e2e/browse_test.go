package e2e

import (
	"context"
	"io"
	"testing"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestOneTenantsReadersOfSavedFilesHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Tenant("noisy").Run("run", "--name=a", "true")
	c.Run("run", "--name=b", "touch", "note")
	for _, name := range []string{"noisy/a", "b"} {
		c.Await(name, func(a localtest.Actor) bool { return a.State == "exited" })
	}
	api := c.Client()
	ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
	defer cancel()
	for i := range 16 {
		r, w := io.Pipe()
		go func() {
			_, err := api.Exec(ctx, client.Exec{Actor: "noisy/a", SavedFiles: true, Args: []string{"sh", "-c", "echo; sleep 600"}, Stdout: w})
			w.CloseWithError(err)
		}()
		if i < 8 { // The others wait.
			_, err := r.Read(make([]byte, 1))
			must(t, err)
		}
	}
	code, err := api.Exec(ctx, client.Exec{Actor: "b", SavedFiles: true, Args: []string{"test", "-e", "note"}})
	if code != 0 || err != nil {
		t.Errorf("exit code %d, %v", code, err)
	}
}
