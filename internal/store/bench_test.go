package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

type childConfig struct {
	Config Config
	PEM    []byte
}

func TestMain(m *testing.M) {
	reexec.Register("store-node", func() {
		var c childConfig
		if err := json.NewDecoder(os.Stdin).Decode(&c); err != nil {
			panic(err)
		}
		c.Config.Identity = must(pki.Parse(c.PEM))
		slog.SetLogLoggerLevel(slog.LevelError)
		panic(Run(context.Background(), c.Config))
	})
	if reexec.Init() {
		return
	}
	// The tests spend most of their time waiting for elections, so even two cores can run several.
	if err := flag.Set("test.parallel", strconv.Itoa(max(6, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

// spawn runs a node as a process of its own.
func (c *cluster) spawn(i int) *exec.Cmd {
	child := childConfig{c.nodes[i].cfg, c.nodes[i].cfg.Identity.PEM()}
	child.Config.Identity, child.Config.Log = nil, nil
	cmd := reexec.Command("store-node")
	cmd.Stdin, cmd.Stderr = bytes.NewReader(must(json.Marshal(child))), os.Stderr
	if err := cmd.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

func spawnCluster(b *testing.B, size int) (c *cluster, procs []*exec.Cmd) {
	c = newCluster(b, size, onDisk)
	for i := range size {
		procs = append(procs, c.spawn(i))
	}
	c.waitReady(c.all()...)
	time.Sleep(2 * time.Second) // leaders spread
	return c, procs
}

func stat(node *exec.Cmd) procfs.ProcStat { return must(must(procfs.NewProc(node.Process.Pid)).Stat()) }

// measure shares b.N calls among clients, and reports their rate, their latency, and the
// processor time that each costs the busiest node.
func measure(b *testing.B, nodes []*exec.Cmd, clients, size int, newClient func() func() error) {
	calls := make([]func() error, clients)
	for i := range calls {
		calls[i] = newClient()
	}
	took := make([]time.Duration, b.N)
	var next, failed atomic.Int64
	var wg sync.WaitGroup
	var before []float64
	for _, node := range nodes {
		before = append(before, stat(node).CPUTime())
	}
	b.SetBytes(int64(size))
	b.ResetTimer()
	for _, call := range calls {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
				start := time.Now()
				if err := call(); err != nil && failed.Add(1) == 1 {
					b.Log(err)
				}
				took[i] = time.Since(start)
			}
		})
	}
	wg.Wait()
	b.StopTimer()
	var busiest, all float64
	for i, node := range nodes {
		used := stat(node).CPUTime() - before[i]
		busiest, all = max(busiest, used), all+used
	}
	if size > 0 {
		b.ReportMetric(all*1e9/float64(b.N*size), "store-s/GB")
	}
	b.ReportMetric(busiest*1e6/float64(b.N), "node-us/call")
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
	b.ReportMetric(took[b.N/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(took[b.N*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(float64(failed.Load()), "failed")
}

// swapper returns a call that swaps a 4 KiB object of its own, as a worker does a head.
func swapper(ctx context.Context, s blob.Store) func() error {
	key, data, cond := fmt.Sprint("head/", rand.Uint64()), content(0, 4<<10), blob.Condition{}
	return func() (err error) {
		binary.LittleEndian.PutUint64(data, rand.Uint64())
		cond.ETag, err = s.Put(ctx, key, data, cond)
		return err
	}
}

// BenchmarkLoad runs on three nodes, on STORE_NODES of them, or on the other S3 service that
// STORE_CONFIG describes as a blob.Config in JSON.
func BenchmarkLoad(b *testing.B) {
	var cfg blob.Config
	var nodes []*exec.Cmd
	if text := os.Getenv("STORE_CONFIG"); text == "" {
		var c *cluster
		c, nodes = spawnCluster(b, must(strconv.Atoi(cmp.Or(os.Getenv("STORE_NODES"), "3"))))
		cfg = c.clientConfig(c.all()...)
	} else if err := json.Unmarshal([]byte(text), &cfg); err != nil {
		b.Fatal(err)
	}
	ctx, s, pack := b.Context(), must(blob.NewS3(cfg)), content(1, 16<<20)
	for _, clients := range []int{1, 128} {
		b.Run(fmt.Sprint("swap/clients=", clients), func(b *testing.B) {
			measure(b, nodes, clients, 0, func() func() error { return swapper(ctx, s) })
		})
	}
	for _, load := range []struct{ size, clients int }{{256 << 10, 1}, {256 << 10, 32}, {1 << 20, 64}, {4 << 20, 24}, {16 << 20, 8}} {
		b.Run(fmt.Sprintf("put/KiB=%d/clients=%d", load.size>>10, load.clients), func(b *testing.B) {
			measure(b, nodes, load.clients, load.size, func() func() error {
				return func() error {
					_, err := s.Put(ctx, fmt.Sprint("put/", rand.N(64)), pack[:load.size], blob.Condition{})
					return err
				}
			})
		})
	}
	const packs = 16
	for i := range packs {
		must(s.Put(ctx, fmt.Sprint("pack/", i), pack, blob.Condition{}))
	}
	for _, size := range []int{64 << 10, 1 << 20, 4 << 20} {
		b.Run(fmt.Sprintf("read/KiB=%d/clients=32", size>>10), func(b *testing.B) {
			measure(b, nodes, 32, size, func() func() error {
				p := make([]byte, size)
				return func() error {
					return s.ReadAt(ctx, fmt.Sprint("pack/", rand.N(packs)), p, rand.Int64N(int64(len(pack)-size)))
				}
			})
		})
	}
}

// BenchmarkStall reports the longest that a write through a healthy node takes while another fails and returns.
func BenchmarkStall(b *testing.B) {
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c, procs := spawnCluster(b, 3)
			var stalls []time.Duration
			var failed atomic.Int64
			for round := 0; b.Loop(); round++ {
				victim := round % 3
				ctx, stop := context.WithCancel(b.Context())
				worst := make([]time.Duration, 32)
				var wg sync.WaitGroup
				for i := range worst {
					s := c.nodes[(victim+1+i%2)%3].s3
					wg.Go(func() {
						for data := content(i, []int{100, 100_000}[i/2%2]); timers.Sleep(ctx, 50*time.Millisecond) == nil; {
							start := time.Now()
							if _, err := s.Put(b.Context(), fmt.Sprint("key", i), data, blob.Condition{}); err != nil {
								failed.Add(1)
							}
							worst[i] = max(worst[i], time.Since(start))
						}
					})
				}
				time.Sleep(500 * time.Millisecond)
				_ = procs[victim].Process.Signal(signal)
				time.Sleep(3 * time.Second)
				if _ = procs[victim].Process.Signal(syscall.SIGCONT); signal == syscall.SIGKILL {
					procs[victim] = c.spawn(victim)
				}
				c.waitReady(victim)
				time.Sleep(2 * time.Second)
				stop()
				wg.Wait()
				stalls = append(stalls, slices.Max(worst))
			}
			slices.Sort(stalls)
			b.ReportMetric(stalls[len(stalls)/2].Seconds()*1e3, "median-ms")
			b.ReportMetric(slices.Max(stalls).Seconds()*1e3, "worst-ms")
			b.ReportMetric(float64(failed.Load()), "failed")
		})
	}
}

// BenchmarkRebuild reports how long a wiped node takes to be ready again with 512 MiB in 544 objects.
func BenchmarkRebuild(b *testing.B) {
	c, procs := spawnCluster(b, 3)
	for i, pack := 0, content(1, 8<<20); i < 544; i++ {
		c.put(i%3, fmt.Sprint(i), pack[:map[bool]int{true: 8 << 20, false: 512 << 10}[i < 32]])
	}
	for b.Loop() {
		_, _ = procs[0].Process.Kill(), procs[0].Wait()
		if err := os.RemoveAll(c.nodes[0].cfg.Dir); err != nil {
			b.Fatal(err)
		}
		procs[0] = c.spawn(0)
		c.waitReady(0)
	}
}

// BenchmarkPacks stores 40 packs of 4 MiB for each of STORE_NODES nodes, and reports the speed of reading each for the first time.
// It then kills and removes a node, and reports the time until the others have all its data, and the latency of swaps before and meanwhile.
func BenchmarkPacks(b *testing.B) {
	nodes := must(strconv.Atoi(cmp.Or(os.Getenv("STORE_NODES"), "12")))
	c, procs := spawnCluster(b, nodes)
	ctx, s, pack := blob.Immutable(b.Context()), c.committer(c.all()...), content(1, 4<<20)
	forAll := func(call func(ctx context.Context, key string, p []byte) error) (rate float64) {
		var callers sync.WaitGroup
		began := time.Now()
		for caller := range 8 {
			callers.Go(func() {
				for i, p := caller, slices.Clone(pack); i < 40*nodes; i += 8 {
					if err := blob.Retry(ctx, len(p), func(ctx context.Context) error { return call(ctx, fmt.Sprint(i), p) }); err != nil || !bytes.Equal(p, pack) {
						b.Errorf("pack %d: %v", i, err)
					}
				}
			})
		}
		callers.Wait()
		return float64(40*nodes*len(pack)) / 1e6 / time.Since(began).Seconds()
	}
	read := func(ctx context.Context, key string, p []byte) error { clear(p); return s.ReadAt(ctx, key, p, 0) }
	b.ReportMetric(forAll(func(ctx context.Context, key string, p []byte) error {
		_, err := s.Put(ctx, key, p, blob.Condition{})
		return err
	}), "put-MB/s")
	b.ReportMetric(forAll(read), "first-read-MB/s")
	_, _ = procs[1].Process.Kill(), procs[1].Wait()
	time.Sleep(2 * time.Second)
	swap := swapper(b.Context(), s)
	swapUntil := func(metric string, done func() bool) {
		var took []time.Duration
		for len(took)%20 != 19 || !done() {
			began := time.Now()
			if swap() != nil {
				swap = swapper(b.Context(), s)
			}
			took = append(took, time.Since(began))
		}
		slices.Sort(took)
		b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, metric)
	}
	began := time.Now()
	swapUntil("calm-p99-ms", func() bool { return time.Since(began) > time.Second })
	began = time.Now()
	c.eventually("remove", func() error { return c.admin.Remove(b.Context(), c.nodes[0].cfg.PeerListen, "store-1") })
	swapUntil("repair-p99-ms", func() bool { s, _ := c.status(0); return len(s.Members) == nodes-1 || time.Since(began) > patience })
	b.ReportMetric(time.Since(began).Seconds(), "repair-s")
	forAll(read)
}

// BenchmarkIdle reports what one node costs when nobody uses the store.
func BenchmarkIdle(b *testing.B) {
	_, procs := spawnCluster(b, 3)
	before := stat(procs[0]).CPUTime()
	for b.Loop() {
		time.Sleep(5 * time.Second)
	}
	after := stat(procs[0])
	b.ReportMetric(100*(after.CPUTime()-before)/b.Elapsed().Seconds(), "%core")
	b.ReportMetric(float64(after.ResidentMemory()>>20), "MiB")
}
