package e2e

import (
	"crypto/rand"
	"io"
	"log"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// BenchmarkHolds measures what holds add to a typical actor's requests and commands. Run it with -benchtime 1x.
func BenchmarkHolds(b *testing.B) {
	c := localtest.Start(b, "--workers=2", "--as-s3="+*storeAsS3)
	l := networktest.Listen(b, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--node=worker-1", "--", "python3", "-uc", hauler, "false")
	far, err := l.Accept()
	must(b, err)
	defer far.Close()
	time.Sleep(5 * time.Second) // Its first cut is large.
	var requests, commands []time.Duration
	for range 20 {
		time.Sleep(1100 * time.Millisecond)
		requests = append(requests, haul(b, far, "e", 0, 1))
	}
	reportTimes(b, "request", requests)
	for _, n := range []struct {
		name  string
		trips int
	}{{"first-100-trips-ms", 100}, {"next-5000-trips-ms", 5000}} {
		var total time.Duration
		for range n.trips {
			total += haul(b, far, "e", 0, 1)
		}
		b.ReportMetric(total.Seconds()*1e3, n.name)
	}
	time.Sleep(5 * time.Second)
	b.ReportMetric((1<<30)/1e6/haul(b, far, "u", 0, 1<<30+1).Seconds(), "up-MB/s")

	const size = 256 << 20
	server := &http.Server{TLSConfig: anyTLS().Clone(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.CopyN(w, rand.Reader, size) })
	defer server.Close()
	go server.ServeTLS(networktest.Listen(b, c.World.Outside, ":8001"), "", "") //nolint:errcheck // It ends with the benchmark.
	api := c.Client()
	exec := func(args ...string) time.Duration {
		began := time.Now()
		code, err := api.Exec(b.Context(), client.Exec{Actor: "a", Args: args, Stdout: io.Discard, Stderr: os.Stderr})
		if must(b, err); code != 0 {
			b.Fatalf("%v ended with %d", args, code)
		}
		return time.Since(began)
	}
	b.ReportMetric(size/1e6/exec("sh", "-c", `node -e "$0" https://198.51.100.2:8001/ >/dev/null`, nodeClient).Seconds(), "http2-down-MB/s")
	b.ReportMetric((1<<30)/1e6/exec("head", "-c", "1G", "/dev/zero").Seconds(), "output-MB/s")
	for range 50 {
		commands = append(commands, exec("echo", "done"))
	}
	reportTimes(b, "command", commands)
}
