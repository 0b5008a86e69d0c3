package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// With -old, controllers and workers of both releases serve the calls and their repetitions.
func TestFileCallsWorkThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	controllers := []string{"controller-1", "controller-2", "controller-3"}
	t.Run("workers last", func(t *testing.T) { upgradeUnderFileCalls(t, controllers, []string{"worker-2"}) })
	if *oldBinary != "" {
		t.Run("workers first", func(t *testing.T) { upgradeUnderFileCalls(t, []string{"worker-2"}, controllers) })
	}
}

func upgradeUnderFileCalls(t *testing.T, stages ...[]string) {
	c := localtest.New(t)
	c.With(*oldBinary).Up("--workers", "2")
	tenant := c.Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	files, ctx := tenant.Client().Files("a"), t.Context()
	sh := func(script string) string { return tenant.Run("exec", "a", "--", "sh", "-c", script) }
	moveTo := func(node string) {
		if c.Inspect("acme/a").Node != node {
			c.Run("move", "acme/a", "--to", node)
		}
	}
	change := func(id int) {
		for _, call := range [][2]string{
			{"Content?name=a&path=plain&request_id=@", "put"},
			{"Content?name=a&path=labelled&request_id=@&metadata=k=v", "put"},
			{"MakeDirectory", `{"name":"a","path":"dir","requestId":"@"}`},
			{"RenameFile", `{"name":"a","path":"plain","to":"/tmp/moved","requestId":"@"}`},
			{"RemoveFile", `{"name":"a","path":"labelled","requestId":"@"}`},
		} {
			fill := strings.NewReplacer("@", fmt.Sprint(id)).Replace
			if got := attempt(t, tenant, "FileService/"+fill(call[0]), fill(call[1])); !strings.HasPrefix(got, "ok ") {
				t.Fatalf("%s %d gave %s", call[0], id, got)
			}
		}
	}
	made := 0
	use := func() {
		for _, nodes := range [][2]string{{"worker-1", "worker-2"}, {"worker-2", "worker-1"}} {
			moveTo(nodes[0])
			made++
			change(made)
			got, err := files.Read(ctx, "/tmp/moved")
			listed, failure := files.List(ctx, ".")
			if string(got) != "put" || len(listed) != 1 || listed[0].Path != "/app/dir" || errors.Join(err, failure) != nil {
				t.Fatalf("on %s the calls left %q and %v: %v, %v", nodes[0], got, listed, err, failure)
			}
			sh("rmdir dir; rm /tmp/moved; echo later >labelled")
			for id := 1; id <= made; id++ {
				change(id)
			}
			if left := sh("ls -A; ls -A /tmp /dev/shm; cat labelled; rm labelled"); left != "labelled\n/dev/shm:\n\n/tmp:\nlater\n" {
				t.Fatalf("on %s the repetitions left %q", nodes[0], left)
			}

			// An upload and a download are under way as the actor moves.
			data := seeded(byte(made), 24<<20)
			sh("truncate -s 64M /tmp/zeros")
			download, err := content(ctx, tenant, http.MethodGet, "name=a&path=/tmp/zeros", nil)
			must(t, err)
			r, w := io.Pipe()
			uploaded := make(chan error, 1)
			go func() {
				_, err := content(ctx, tenant, http.MethodPut, "name=a&path=/tmp/large", r)
				uploaded <- errors.Join(err, r.Close())
			}()
			_, err = w.Write(data[:len(data)/2])
			must(t, err)
			moveTo(nodes[1])
			_, err = w.Write(data[len(data)/2:])
			must(t, errors.Join(err, w.Close(), <-uploaded, gives(download, make([]byte, 64<<20)), download.Close()))
			if got, err := files.Read(ctx, "/tmp/large"); !bytes.Equal(got, data) {
				t.Fatalf("the upload that began on %s left %d bytes: %v", nodes[0], len(got), err)
			}
			must(t, errors.Join(files.Remove(ctx, "/tmp/large"), files.Remove(ctx, "/tmp/zeros")))
		}
	}
	use()
	for _, nodes := range stages {
		for _, node := range nodes {
			c.Run("fault", "kill", node)
			c.Run("fault", "start", node)
			c.AwaitReady()
		}
		use()
	}

	// With worker-2 away, the old one opens the files of an actor that has exited.
	c.Run("node", "drain", "worker-2")
	c.Run("fault", "kill", "worker-2")
	tenant.Run("run", "--name", "b", "--", "sh", "-c", "echo left >f")
	tenant.Eventually(func() error {
		if state := c.Inspect("acme/b").State; state != "exited" {
			return errors.New(state)
		}
		return nil
	})
	if got, err := tenant.Client().Files("b").Read(ctx, "f"); string(got) != "left\n" {
		t.Errorf("an exited actor gave %q, %v", got, err)
	}
}
