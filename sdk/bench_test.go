package sdk

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

// BenchmarkInterfaces gives the median milliseconds of each call through each interface.
// The files are random bytes. Run it with -benchtime 3x.
func BenchmarkInterfaces(b *testing.B) {
	u, inputs := newUser(b, "--workers=1"), b.TempDir()
	for name, size := range map[string]int{"1KB": 1e3, "200MB": 200e6} {
		data := make([]byte, size)
		rand.Read(data)
		check(b, os.WriteFile(filepath.Join(inputs, name), data, 0o600))
	}
	u.Run("run", "--name", "template", "--", "sleep", "infinity")
	u.Run("suspend", "template")
	u.Run("update", "template", "--shared")
	for _, way := range []struct {
		name string
		args []string
	}{
		{"cli", []string{"bash", "timing.sh", inputs, "cli"}},
		{"curl", []string{"bash", "timing.sh", inputs, "curl"}},
		{"go", nil},
		{"python", []string{"python3", "timing.py", inputs, "false"}},
		{"typescript", []string{"node", "timing.mjs", inputs, "false"}},
		{"go-durable", nil},
		{"python-durable", []string{"python3", "timing.py", inputs, "true"}},
		{"typescript-durable", []string{"node", "timing.mjs", inputs, "true"}},
	} {
		b.Run(way.name, func(b *testing.B) {
			times := map[string][]float64{}
			for b.Loop() {
				var out string
				var err error
				if way.args == nil {
					out = timeGo(b, u.tenant.Client(), inputs, way.name != "go")
				} else {
					out, err = u.run(b.Context(), way.args...)
				}
				check(b, err)
				for line := range strings.Lines(out) {
					call, text, _ := strings.Cut(strings.TrimSpace(line), " ")
					ms, err := strconv.ParseFloat(text, 64)
					check(b, err)
					times[call] = append(times[call], ms)
				}
			}
			b.ReportMetric(0, "ns/op")
			for call, all := range times {
				b.ReportMetric(slices.Sorted(slices.Values(all))[len(all)/2], call)
			}
		})
	}
}

// timeGo is testdata/timing.py for the Go client.
func timeGo(b *testing.B, c *client.Client, inputs string, durable bool) (out string) {
	ctx, files := b.Context(), c.Files("a")
	files.Durable = durable
	labels := map[string]string{"k": "v"}
	timed := func(name string, call func() error) {
		began := time.Now()
		check(b, call())
		out += fmt.Sprintln(name, time.Since(began).Seconds()*1000)
	}
	state := func(name, want string, call func() (*v1.Actor, error)) {
		var a *v1.Actor
		if timed(name, func() (err error) { a, err = call(); return err }); a.State != want {
			b.Fatalf("after %s it is %s", name, a.State)
		}
	}
	same := func(name string, want []byte, call func() ([]byte, error)) {
		var got []byte
		if timed(name, func() (err error) { got, err = call(); return err }); !bytes.Equal(got, want) {
			b.Fatalf("%s gave %.80q", name, got)
		}
	}
	command := func(args ...string) func() ([]byte, error) {
		return func() ([]byte, error) {
			r, err := c.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Args: args, Durable: durable}, nil)
			return r.Stdout, err
		}
	}
	backUp := func(suffix string) {
		path := filepath.Join(inputs, "export")
		timed("export"+suffix, func() error { _, err := c.ExportFile(ctx, "a", 0, path); return err })
		state("import"+suffix, "running", func() (*v1.Actor, error) {
			return c.Import(ctx, "b", func(w io.Writer) error {
				f, err := os.Open(path)
				if err != nil {
					return err
				}
				defer f.Close()
				_, err = io.Copy(w, f)
				return err
			})
		})
		check(b, c.Remove(ctx, "b"))
	}
	state("create", "running", func() (*v1.Actor, error) {
		return c.Run(ctx, &v1.Spec{Name: "a", Args: []string{"sleep", "infinity"}, Labels: labels}, "", nil)
	})
	for _, size := range append(slices.Repeat([]string{"1KB"}, 9), "200MB") {
		data, err := os.ReadFile(filepath.Join(inputs, size))
		check(b, err)
		timed("write-"+size, func() error { return files.Write(ctx, "f", bytes.NewReader(data), int64(len(data))) })
		same("read-"+size, data, func() ([]byte, error) { return files.Read(ctx, "f") })
	}
	backUp("-200MB")
	check(b, files.Remove(ctx, "f"))
	for i := range uint32(9) {
		state("publish", "running", func() (*v1.Actor, error) {
			return c.Update(ctx, &v1.UpdateRequest{Name: "a", Publish: []uint32{8000 + i}})
		})
		state("list-labelled", "running", func() (a *v1.Actor, err error) {
			for a, err = range c.ListLabelled(ctx, labels, "", 0) {
			}
			return a, err
		})
		state("inspect", "running", func() (*v1.Actor, error) { return c.Inspect(ctx, "a") })
		same("command", []byte("hi\n"), command("echo", "hi"))
	}
	same("output-100MB", bytes.Repeat([]byte("123456789\n"), 1e7), command("sh", "-c", "yes 123456789 | head -c 100000000"))
	_, err := c.Checkpoint(ctx, "a", "")
	check(b, err)
	state("pause", "suspended", func() (*v1.Actor, error) { return c.Suspend(ctx, "a") })
	state("resume", "running", func() (*v1.Actor, error) { return c.Resume(ctx, "a") })
	state("fork", "running", func() (*v1.Actor, error) { return c.Fork(ctx, "a", "b", 0) })
	timed("kill", func() error { return c.Remove(ctx, "b") })
	backUp("")
	state("update", "running", func() (*v1.Actor, error) {
		return c.Update(ctx, &v1.UpdateRequest{Name: "a", MemoryBytes: 2 << 30})
	})
	state("restart", "running", func() (*v1.Actor, error) { return c.Restart(ctx, "a") })
	check(b, c.Remove(ctx, "a"))
	state("template", "running", func() (*v1.Actor, error) {
		return c.ForkWith(ctx, &v1.ForkRequest{Template: "template", NewName: "a"})
	})
	newest := func(after uint64) uint64 {
		for record, err := range c.Feed(ctx, "", after, false) {
			check(b, err)
			after = record.GetCursor()
		}
		return after
	}
	last := newest(0)
	timed("feed", func() error {
		if newest(last-1) < last {
			return fmt.Errorf("the feed lacks record %d", last)
		}
		return nil
	})
	check(b, c.Remove(ctx, "a"))
	return out
}
