package e2e

import (
	"context"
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

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

var (
	readers, kills = flag.Int("readers", 3, "actors in BenchmarkTurns"), flag.Int("kills", 5, "deaths of their host")
	heapMiB        = flag.Int("heap", 1024, "the MiB of memory of each")
	rateMiB        = flag.Int("rate", 5, "the MiB of those that it changes each second")
	limit          = flag.Duration("limit", time.Hour, "the time after which no further death begins")
	bandwidth      = flag.String("bandwidth", "100000000", "a worker's bytes a second for routine checkpoints")
	replyTime      = flag.Duration("reply", 30*time.Second, "how long a reply takes")
	storeAsS3      = flag.String("as-s3", "false", "whether the cluster treats its store as S3")
	calm           = flag.Duration("calm", 4*time.Second, "the least time between a failover and the next death")
)

// churning has a Python program fill so many MiB, and change so many a second. A quarter of each page is random.
func churning(heapMiB, rateMiB int) string {
	return fmt.Sprintf(`
import hashlib, os, random, select, socket, subprocess, sys, threading, time
heap = bytearray(%d << 20)
for at in range(0, len(heap), 4096):
    heap[at:at + 1024] = os.urandom(1024)
def churn():
    while True:
        began = time.monotonic()
        for _ in range(%d * 256 // 20):
            at = random.randrange(len(heap) >> 12) << 12
            heap[at:at + 1024] = os.urandom(1024)
        time.sleep(max(0, began + 0.05 - time.monotonic()))
threading.Thread(target=churn).start()
`, heapMiB, rateMiB)
}

// Once it has a name, the program has the client in its arguments read one reply after another, and asks again for any that breaks off.
const turnTaker = `
print("ready")
while not os.path.islink("/tmp/name"):
    time.sleep(0.1)
random.seed()
turn = 0
while True:
    query = f"actor={os.readlink('/tmp/name')}&turn={turn}&nonce={os.urandom(16).hex()}"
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

// A model streams replies at 7.5 kB/s, and notes when each is asked for. An actor's first is shorter, by chance.
type model struct {
	mu    sync.Mutex
	asked map[turnID][]time.Time
	// waits has the time from each connection to its request.
	waits []time.Duration
}

type turnID struct{ actor, turn string }

// A takenBack is the time that a death undid: from the restored cut until the host was dead.
type takenBack struct{ cut, killed time.Time }

// explain prints where each request that was repeated lay in the next death of its actor. It returns how many there
// were, and how many of those had arrived before the restored cut.
func (m *model) explain(deaths map[string][]takenBack) (again, covered int) {
	for id, times := range m.asked {
		for _, at := range times[:len(times)-1] {
			all := deaths[id.actor]
			next, _ := slices.BinarySearchFunc(all, at, func(d takenBack, at time.Time) int { return d.killed.Compare(at) })
			d := all[min(next, len(all)-1)]
			fmt.Printf("%s asked again for turn %s: the request came %v after the restored cut, and the death %v after it\n", id.actor, id.turn, at.Sub(d.cut), d.killed.Sub(d.cut))
			if again++; at.Before(d.cut) {
				covered++
			}
		}
	}
	return again, covered
}

type connectedKey struct{}

func (m *model) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	m.mu.Lock()
	id := turnID{r.FormValue("actor"), r.FormValue("turn")}
	m.asked[id] = append(m.asked[id], time.Now())
	m.waits = append(m.waits, time.Since(r.Context().Value(connectedKey{}).(time.Time)))
	m.mu.Unlock()
	pieces, sum := int(*replyTime/(50*time.Millisecond)), sha256.New()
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
	c, m, dir := localtest.Start(b, "--workers=2", "--bandwidth="+*bandwidth, "--as-s3="+*storeAsS3), &model{asked: map[turnID][]time.Time{}}, b.TempDir()
	if client[0] == "./client" {
		source := filepath.Join(dir, "client.go")
		must(b, os.WriteFile(source, []byte(goClient), 0o600))
		must(b, exec.Command("go", "build", "-o", dir, source).Run())
	}
	server := &http.Server{Handler: m, TLSConfig: anyTLS().Clone(), ErrorLog: log.New(io.Discard, "", 0), ReadHeaderTimeout: time.Minute}
	server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, connectedKey{}, time.Now())
	}
	defer server.Close()
	go server.ServeTLS(networktest.Listen(b, c.World.Outside, ":8000"), "", "") //nolint:errcheck // It ends with the benchmark.
	names := []string{"a"}
	for len(names) < *readers {
		names = append(names, fmt.Sprint("a", len(names)))
	}
	each := func(names []string, command func(name string) []string) {
		var group errgroup.Group
		group.SetLimit(16)
		for _, name := range names {
			group.Go(func() error { _, err := c.Try(command(name)...); return err })
		}
		must(b, group.Wait())
	}
	flags := []string{"run", "--name=a", "--node=worker-1", fmt.Sprint("--memory=", *heapMiB+448, "MiB"), "--copy", dir, fmt.Sprint("--durable-connections=", durable)}
	c.Run(slices.Concat(flags, []string{"--", "python3", "-uc", churning(*heapMiB, *rateMiB) + turnTaker}, client)...)
	awaitOutput(c, "ready")
	c.Run("node", "drain", "worker-2")
	from := fmt.Sprint("--generation=", c.Checkpoint("a"))
	each(names[1:], func(name string) []string { return []string{"fork", from, "a", name} })
	c.Run("node", "uncordon", "worker-2")
	each(names, func(name string) []string { return []string{"exec", name, "--", "ln", "-s", name, "/tmp/name"} })
	each(names, func(name string) []string { return []string{"checkpoint", name} })
	followed, deaths, undone := 0, 0, map[string][]takenBack{}
	var ages []time.Duration
	holds, holdCounts := map[string]float64{}, regexp.MustCompile(`send_hold_seconds_(count|sum){outcome="(\w+)"} (\S+)`)
	for i := 0; i < *kills && b.Elapsed() < *limit; i++ {
		deaths += len(names)
		time.Sleep(*calm + mathrand.N(*calm/2))
		for _, name := range names {
			if c.Inspect(name).FollowerAgeMS != nil {
				followed++
			}
		}
		node := fmt.Sprint("worker-", 1+i%2)
		for _, match := range holdCounts.FindAllStringSubmatch(c.Run("node", "metrics", node), -1) {
			n, _ := strconv.ParseFloat(match[3], 64)
			holds[match[2]+"-holds-"+match[1]] += n
		}
		c.Run("fault", "kill", node)
		killed := time.Now()
		for _, name := range names {
			cut := c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node != node && a.Epoch > uint64(i+1) }).LastLoss.CutTime
			undone[name], ages = append(undone[name], takenBack{cut, killed}), append(ages, killed.Sub(cut))
		}
		c.Run("fault", "start", node)
	}
	time.Sleep(4 * time.Second) // A broken reply is asked for again by then.
	spliced := 0
	for _, name := range names {
		spliced += strings.Count(c.Run("logs", name), "spliced")
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	again, covered := m.explain(undone)
	for unit, n := range map[string]int{"deaths": deaths, "replies": len(m.asked), "asked-again": again, "asked-again-though-covered": covered, "spliced": spliced, "with-follower-cut": followed} {
		b.ReportMetric(float64(n), unit)
	}
	for unit, n := range holds {
		b.ReportMetric(n, unit)
	}
	reportTimes(b, "request", m.waits)
	reportTimes(b, "cut-age", ages)
}

// The program has ten connections. On each it echoes, or for "u" and "d" sends or takes a gigabyte first.
var hauler = churning(64, 5) + `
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
			spent := func() float64 { return statOf(b, c, "egress-1").CPUTime() + statOf(b, c, "worker-1").CPUTime() }
			before := spent()
			b.ReportMetric((1<<30)/1e6/haul(b, far, "d", 1<<30, 1).Seconds(), "down-MB/s")
			b.ReportMetric((1<<30)/1e6/haul(b, far, "u", 0, 1<<30+1).Seconds(), "up-MB/s")
			b.ReportMetric(spent()-before, "cpu-s")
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
	began, block := time.Now(), make([]byte, min(send, 1<<20))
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

// The program begins so many uploads of 4 MiB at once. Each ends with its hash.
const uploader = `
import hashlib, os, socket, sys, threading
def upload(c):
    data = os.urandom(4 << 20)
    c.recv(1)
    c.sendall(data + hashlib.sha256(data).digest())
    c.close()
for _ in range(int(sys.argv[1])):
    threading.Thread(target=upload, args=(socket.create_connection(("198.51.100.2", 8000)),)).start()
threading.Event().wait()`

// BenchmarkStalledUploads measures the pauses of an actor with about as many durable bytes waiting as a cut saves. Run it with -benchtime 1x.
func BenchmarkStalledUploads(b *testing.B) {
	c, all := localtest.Start(b, "--workers=2"), make([]net.Conn, 60)
	l := networktest.Listen(b, c.World.Outside, ":8000")
	c.Run("run", "--name=a", "--durable-connections", "--", "python3", "-uc", uploader, fmt.Sprint(len(all)))
	for i := range all {
		far, err := l.Accept()
		must(b, err)
		all[i] = far
		defer far.Close()
	}
	c.Checkpoint("a")
	for _, far := range all {
		fmt.Fprint(far, "x")
	}
	for range 8 {
		c.Checkpoint("a")
	}
	reportTimes(b, "pause", timesIn(c.Run("events", "a"), `paused (\S+),`)[1:])
	killHost(c)
	var reads sync.WaitGroup
	for _, far := range all {
		reads.Go(func() {
			if got, err := io.ReadAll(far); len(got) != 4<<20+sha256.Size || sha256.Sum256(got[:4<<20]) != [sha256.Size]byte(got[4<<20:]) {
				b.Errorf("%d bytes came without their hash, and %v", len(got), err)
			}
		})
	}
	reads.Wait()
}

// The program reads from so many connections.
const listener = `
import select, socket, sys
poll, all = select.epoll(), {}
for _ in range(int(sys.argv[1])):
    c = socket.create_connection(("198.51.100.2", 8000))
    all[c.fileno()] = c
    poll.register(c, select.EPOLLIN)
while True:
    for fd, _ in poll.poll():
        all[fd].recv(1 << 16)`

// BenchmarkEgressLoad measures what an egress node spends on replies that come as 50 tokens of 150 bytes a second. Run it with -benchtime 1x.
func BenchmarkEgressLoad(b *testing.B) {
	const replies, tokens, step = 200, 500, 20 * time.Millisecond
	c := localtest.Start(b, "--workers=1")
	l := networktest.Listen(b, c.World.Outside, ":8000")
	before := statOf(b, c, "egress-1")
	c.Run("run", "--name=a", "--", "python3", "-c", listener, fmt.Sprint(replies))
	var all []net.Conn
	for range replies {
		far, err := l.Accept()
		must(b, err)
		defer far.Close()
		all = append(all, far)
	}
	connected := statOf(b, c, "egress-1")
	var streams sync.WaitGroup
	for _, far := range all {
		streams.Go(func() {
			for range tokens {
				time.Sleep(step/2 + mathrand.N(step))
				if _, err := io.CopyN(far, rand.Reader, 150); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	streams.Wait()
	after := statOf(b, c, "egress-1")
	b.ReportMetric((connected.CPUTime()-before.CPUTime())*1e6/replies, "us/connection")
	b.ReportMetric((after.CPUTime()-connected.CPUTime())*1e6/(replies*tokens), "us/token")
	b.ReportMetric(float64(after.ResidentMemory()-before.ResidentMemory())/1024/replies, "KiB/reply")
}

func statOf(b *testing.B, c *localtest.Cluster, node string) procfs.ProcStat {
	process, err := procfs.NewProc(c.Node(node).Pid)
	must(b, err)
	stat, err := process.Stat()
	must(b, err)
	return stat
}
