package memory_test

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/memory"
)

// BenchmarkCut takes a cut of a 1 GiB program every five seconds, and throws its pages
// away. Use -benchtime 8x. The first cut is reported apart from the others.
func BenchmarkCut(b *testing.B) {
	program := enginetest.CompileC(b, "testdata/writer.c")
	gib := fmt.Sprint(1 << 30)
	for _, load := range []struct {
		name string
		args []string
	}{
		{"typical", []string{"/app/program", "private", "5", gib}},
		{"hot", []string{"/app/program", "private", "300", gib}},
		{"fast", []string{"/app/program", "private", "1000", gib}},
		{"flat", []string{"/app/program", "private", "0", gib}},
		{"unforked", []string{"/app/program", "unforked", "0", gib}},
		{"adopter", []string{"/app/program", "adopter", "0", gib}},
		{"churn", []string{"node", "--max-old-space-size=4096", "-e", nodeHeap, "1"}},
		{"shared", []string{"/app/program", "shared", "5", fmt.Sprint(256 << 20)}},
		{"node", []string{"node", "--max-old-space-size=4096", "-e", nodeHeap}},
		{"java", beside(`echo "$0" >A.java && java -Xmx2g A.java`, javaHeap)},
		{"build", beside("while go build -a -p 8 net/http; do :; done", "")},
	} {
		for method, name := range []string{memory.Auto: "auto", memory.CopyAhead: "ahead", memory.Twin: "twin"} {
			b.Run(load.name+"/"+name, func(b *testing.B) {
				a := enginetest.New(b)
				a.Method = memory.Method(method)
				a.Install("/app/program", program)
				out := a.Start(load.args...)
				out.Expect("ready\n")
				measureCuts(b, a, out)
			})
		}
	}
}

// beside runs a script beside a shell that reports no stall and no slowdown.
func beside(script, arg string) []string {
	return []string{"sh", "-c", "(" + script + ") & sleep 5; echo ready; while read -r _; do echo 0 1; done", arg}
}

// javaHeap keeps 1 GiB of arrays, and replaces about 100 MiB of them a second.
const javaHeap = `class A { public static void main(String[] args) throws Exception {
  var heap = new byte[1 << 18][4096];
  for (int i = 1; ; i++) { heap[(int) (Math.random() * heap.length)] = new byte[4096]; if (i % 25 == 0) Thread.sleep(1); }
}}`

// nodeHeap keeps about 1 GiB of small objects, replaces some (with an argument, flat out), and reports as writer.c does.
const nodeHeap = `
const heap = Array.from({length: 4000}, () => fill());
function fill() { return Array.from({length: 2500}, (_, i) => ({i, a: [i, i]})); }
let last = performance.now(), gap = 0, turns = 0;
const flatOut = process.argv.length > 1;
function turn() {
  const now = performance.now();
  gap = Math.max(gap, now - last), last = now;
  if (++turns % 50 == 0 || flatOut) heap[Math.random() * heap.length | 0] = fill();
  if (flatOut) setImmediate(turn);
}
flatOut ? turn() : setInterval(turn, 1);
process.stdin.on("data", () => { console.log(gap, turns); gap = turns = 0; });
console.log("ready");`

func measureCuts(b *testing.B, a *enginetest.Actor, out *enginetest.Output) {
	lines := 1
	// report returns the program's longest stall and its work per second since the last report.
	since := time.Now()
	report := func() (gap, rate float64) {
		out.Send("\n")
		lines++
		out.ExpectCount("\n", lines)
		fields := strings.Fields(strings.Split(out.String(), "\n")[lines-1])
		gap, _ = strconv.ParseFloat(fields[0], 64)
		rate, _ = strconv.ParseFloat(fields[1], 64)
		rate, since = rate/time.Since(since).Seconds(), time.Now()
		return gap, rate
	}
	report()
	time.Sleep(5 * time.Second)
	_, control := report()
	base, err := a.Sandbox.Cgroup().MemoryUsage()
	check(b, err)
	var peak atomic.Int64
	ctx, stop := context.WithCancel(b.Context())
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			used, _ := a.Sandbox.Cgroup().MemoryUsage()
			staged, _ := a.Stage.Usage()
			peak.Store(max(peak.Load(), used+staged-base))
		}
	}()
	figures := map[string][]float64{}
	cut := func(prefix string) {
		began := time.Now()
		release := func() {}
		c, err := a.TryCut(engine.CutOptions{Before: func(ctx context.Context) (err error) {
			release()
			release, err = a.Volume.Prepare(ctx)
			return err
		}}, false)
		check(b, err)
		release()
		took := time.Since(began)
		a.Stage.Committed()
		time.Sleep(5*time.Second - time.Since(began))
		gap, rate := report()
		for name, value := range map[string]float64{
			"pause-ms": c.Pause.Seconds() * 1e3, "stall-ms": gap, "cut-ms": took.Seconds() * 1e3, "slowdown-%": 100 - 100*rate/control,
			"extra-MiB": float64(peak.Swap(0) >> 20), "paused-MiB": float64(c.Memory.InPause) / (1 << 20), "twin-MiB": float64(c.Memory.FromTwins >> 20),
		} {
			figures[prefix+name] = append(figures[prefix+name], value)
		}
	}
	cut("first-")
	for b.Loop() {
		cut("")
	}
	b.ReportMetric(0, "ns/op")
	for name, values := range figures {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name)
		if name == "pause-ms" || name == "stall-ms" {
			b.ReportMetric(values[len(values)-1], fmt.Sprint("worst-", name))
		}
	}
}

// BenchmarkMappings times the cuts and the restore of a program with many mappings, for each of them.
func BenchmarkMappings(b *testing.B) {
	program := enginetest.CompileC(b, "testdata/mappings.c")
	for _, kind := range []string{"anonymous", "guarded", "forked", "file", "files"} {
		for _, count := range []int{6000, 60000} {
			if kind == "files" {
				count /= 4
			}
			b.Run(fmt.Sprint(kind, "/", count), func(b *testing.B) {
				a, out := start(b, memory.Auto, program, kind, fmt.Sprint(count))
				out.Expect("ready\n")
				timed := func(name string, f func()) {
					began := time.Now()
					f()
					b.ReportMetric(float64(time.Since(began).Microseconds())/float64(count), name+"-µs")
				}
				cut := func() {
					_, err := a.TryCut(engine.CutOptions{}, false)
					check(b, err)
				}
				timed("first", cut)
				timed("next", cut)
				a.Cut()
				a.Reboot()
				timed("restore", func() { check(b, a.Tree.Restore(b.Context(), a.Last.State, a.Store)) })
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkSharedPause cuts a program that has 2 GiB of shared memory, and writes little of it.
func BenchmarkSharedPause(b *testing.B) {
	for name, fd := range map[string]string{"anonymous": "-1", "memfd": "fd"} {
		b.Run(name, func(b *testing.B) {
			a := enginetest.New(b)
			a.Start("python3", "-uc", `import mmap, os, random, time
size, fd = 2 << 30, os.memfd_create("m")
os.ftruncate(fd, size)
m = mmap.mmap(`+fd+`, size)
for at in range(0, size, 4096): m[at] = 1
print("ready")
while not time.sleep(0.001): m[random.randrange(size)] = 2`).Expect("ready\n")
			var pauses []time.Duration
			for b.Loop() {
				c, err := a.TryCut(engine.CutOptions{MayBeLong: true}, false)
				check(b, err)
				a.Stage.Committed()
				pauses = append(pauses, c.Pause)
			}
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1e3, "pause-ms")
		})
	}
}
