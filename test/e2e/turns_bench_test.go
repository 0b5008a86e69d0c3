package e2e

import (
	"crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"log"
	mathrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

var readers, kills = flag.Int("readers", 8, "actors in BenchmarkTurns"), flag.Int("kills", 5, "deaths of their host")

// typical has a Python program change 5 MiB of its 64 MiB a second.
const typical = `
import hashlib, os, random, socket, subprocess, sys, threading, time
def churn(heap=bytearray(64 << 20)):
    while not time.sleep(0.05):
        for _ in range(64):
            at = random.randrange(len(heap) >> 12) << 12
            heap[at:at + 1024] = os.urandom(1024)
threading.Thread(target=churn).start()
`

// The program has the client in its arguments read one reply after another, and asks again for any that breaks off.
const turnTaker = typical + `
turn = 0
while True:
    query = f"actor={socket.gethostname()}&turn={turn}&nonce={os.urandom(16).hex()}"
    got = subprocess.run(sys.argv[1:] + ["https://198.51.100.2:8000/?" + query], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    if got.returncode == 0:
        turn += 1
        if hashlib.sha256(query.encode() + got.stdout[:-32]).digest() != got.stdout[-32:]:
            print("spliced")
`

const goClient = `package main
import ("crypto/tls"; "io"; "net/http"; "os")
func main() {
	res, err := (&http.Client{Transport: &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}).Get(os.Args[1])
	if err == nil { _, err = io.Copy(os.Stdout, res.Body) }
	if err != nil { os.Exit(1) }
}`

const nodeClient = `const u = new URL(process.argv[1]), c = require("http2").connect(u.origin, {rejectUnauthorized: false}), r = c.request({":path": "/" + u.search});
r.on("data", d => process.stdout.write(d)).on("close", () => { process.exitCode = r.rstCode; c.close() }).end()`

// A model streams replies of 30 s at 7.5 kB/s, and counts how often each is asked for. An actor's first is shorter, by chance.
type model struct {
	mu    sync.Mutex
	asked map[string]int
}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	m.asked[r.FormValue("actor")+" "+r.FormValue("turn")]++
	m.mu.Unlock()
	pieces, sum := 600, sha256.New()
	if fmt.Fprint(sum, r.URL.RawQuery); r.FormValue("turn") == "0" {
		pieces = mathrand.N(pieces)
	}
	for range pieces {
		if _, err := io.CopyN(io.MultiWriter(w, sum), rand.Reader, 375); err != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
	_, _ = w.Write(sum.Sum(nil)) // Its reader counts.
}

// BenchmarkTurns kills the host of actors that read replies under TLS, at random instants. Run it with -benchtime 1x.
func BenchmarkTurns(b *testing.B) {
	clients := map[string][]string{
		"curl-1.1": {"curl", "-ksN", "--http1.1"}, "curl-2": {"curl", "-ksN", "--http2"}, "node-2": {"node", "-e", nodeClient}, "go-2": {"./client"},
	}
	for name, client := range clients {
		for _, durable := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/durable=%v", name, durable), func(b *testing.B) { killReaders(b, client, durable) })
		}
	}
}

func killReaders(b *testing.B, client []string, durable bool) {
	c, m, dir := localtest.Start(b, "--workers=2"), &model{asked: map[string]int{}}, b.TempDir()
	if client[0] == "./client" {
		source := filepath.Join(dir, "client.go")
		must(b, os.WriteFile(source, []byte(goClient), 0o600))
		must(b, exec.Command("go", "build", "-o", dir, source).Run())
	}
	server := &http.Server{Handler: m, TLSConfig: anyTLS().Clone(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute}
	defer server.Close()
	go server.ServeTLS(networktest.Listen(b, c.World.Outside, ":8000"), "", "") //nolint:errcheck // It ends with the benchmark.
	names := []string{"a"}
	for len(names) < *readers {
		names = append(names, fmt.Sprint("a", len(names)))
	}
	for _, name := range names {
		flags := []string{"run", "--name", name, "--node=worker-1", "--memory=512MiB", "--copy", dir, fmt.Sprint("--durable-connections=", durable)}
		c.Run(slices.Concat(flags, []string{"--", "python3", "-uc", turnTaker}, client)...)
	}
	for i := range *kills {
		time.Sleep(4*time.Second + mathrand.N(2*time.Second))
		node := fmt.Sprint("worker-", 1+i%2)
		c.Run("fault", "kill", node)
		for _, name := range names {
			c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node != node })
		}
		c.Run("fault", "start", node)
	}
	time.Sleep(4 * time.Second) // A broken reply is asked for again by then.
	again, spliced := 0, 0
	for _, name := range names {
		spliced += strings.Count(c.Run("logs", name), "spliced")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, times := range m.asked {
		again += times - 1
	}
	for unit, n := range map[string]int{"deaths": *readers * *kills, "replies": len(m.asked), "asked-again": again, "spliced": spliced} {
		b.ReportMetric(float64(n), unit)
	}
}

// The program has ten connections. On each it echoes, or for "u" and "d" sends or takes a gigabyte first.
const hauler = typical + `
def serve(c, block=os.urandom(1 << 20)):
    while order := c.recv(1):
        for _ in range(1024 if order == b"u" else 0):
            c.sendall(os.urandom(1 << 20) if sys.argv[1] == "true" else block)
        for _ in range(1024 if order == b"d" else 0):
            left = 1 << 20
            while left:
                left -= len(c.recv(left))
        c.send(order)
for _ in range(10):
    threading.Thread(target=serve, args=(socket.create_connection(("198.51.100.2", 8000)),)).start()
threading.Event().wait()
`

// BenchmarkConnectionCosts measures what a typical actor pays for ten connections through an egress node. Run it with -benchtime 1x.
func BenchmarkConnectionCosts(b *testing.B) {
	for _, durable := range []bool{false, true} {
		b.Run(fmt.Sprint("durable=", durable), func(b *testing.B) {
			c := localtest.Start(b, "--workers=2")
			l, flags := networktest.Listen(b, c.World.Outside, ":8000"), []string{"run", "--name=a", "--node=worker-1"}
			if durable {
				flags = append(flags, "--durable-connections")
			}
			c.Run(append(flags, "--", "python3", "-uc", hauler, strconv.FormatBool(durable))...)
			far, err := l.Accept()
			must(b, err)
			defer far.Close()
			var flights []time.Duration
			for range 200 {
				time.Sleep(mathrand.N(60 * time.Millisecond))
				flights = append(flights, haul(b, far, "e", 0, 1))
			}
			reportTimes(b, "flight", flights)
			for range 50 {
				c.Checkpoint("a")
			}
			reportTimes(b, "pause", timesIn(c.Run("events", "a"), `paused (\S+),`))
			b.ReportMetric((1<<30)/1e6/haul(b, far, "d", 1<<30, 1).Seconds(), "down-MB/s")
			b.ReportMetric((1<<30)/1e6/haul(b, far, "u", 0, 1<<30+1).Seconds(), "up-MB/s")
			for _, node := range []string{"egress-1", "worker-1"} {
				status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Node(node).Pid))
				must(b, err)
				peak, _ := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
				b.ReportMetric(peak/1024, node+"-peak-MiB")
			}
			c.Checkpoint("a")
			killHost(c)
			text, err := os.ReadFile(c.Node("worker-2").Log)
			must(b, err)
			b.ReportMetric(timesIn(string(text), `kind=thaw \S+ took=(\S+)`)[0].Seconds()*1e3, "thaw-ms")
		})
	}
}

// haul returns how long it takes to give the hauler an order, send it so many bytes, and get so many.
func haul(b *testing.B, far net.Conn, order string, send, receive int64) time.Duration {
	began, block := time.Now(), make([]byte, 1<<20)
	fmt.Fprint(far, order)
	for range send >> 20 {
		_, err := far.Write(block)
		must(b, err)
	}
	_, err := io.CopyN(io.Discard, far, receive)
	must(b, err)
	return time.Since(began)
}

func timesIn(text, pattern string) (all []time.Duration) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		if d, err := time.ParseDuration(match[1]); err == nil {
			all = append(all, d)
		}
	}
	return all
}

func reportTimes(b *testing.B, name string, all []time.Duration) {
	slices.Sort(all)
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, name+"-p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, name+"-p99-ms")
}
