package memory_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// BenchmarkRoutineCut cuts a program that changes little every second, and reports the processor
// time of the engine and its helper processes for each cut. Use -benchtime 10x.
func BenchmarkRoutineCut(b *testing.B) {
	program := enginetest.CompileC(b, "testdata/writer.c")
	for _, load := range []struct {
		name string
		args []string
	}{
		{"typical", []string{"/app/program", "private", "5", fmt.Sprint(1 << 30)}},
		{"python", []string{"/usr/bin/python3", "-uc", pythonHeap}},
		{"node", []string{"node", "--max-old-space-size=4096", "-e", nodeAtRest}},
	} {
		b.Run(load.name, func(b *testing.B) {
			a := enginetest.New(b)
			a.Install("/app/program", program)
			a.Start(load.args...).Expect("ready\n")
			cut := func() time.Duration {
				time.Sleep(time.Second)
				c, err := a.TryCut(engine.CutOptions{}, false)
				check(b, err)
				a.Stage.Committed()
				return c.Pause
			}
			for range 3 {
				cut()
			}
			var pauses []time.Duration
			before := processorTime(a)
			for b.Loop() {
				pauses = append(pauses, cut())
			}
			b.ReportMetric((processorTime(a)-before).Seconds()*1e3/float64(len(pauses)), "cpu-ms")
			slices.Sort(pauses)
			b.ReportMetric(pauses[len(pauses)/2].Seconds()*1e3, "pause-ms")
			b.ReportMetric(pauses[len(pauses)-1].Seconds()*1e3, "worst-pause-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// processorTime returns that of this process and its children, apart from the actor's init.
func processorTime(a *enginetest.Actor) (sum time.Duration) {
	pids, _ := tracee.Walk(pidns.Self())
	actors, _ := tracee.Walk(a.Sandbox.Pid())
	for _, pid := range pids {
		const schedulerClock = 2 // as from clock_getcpuclockid(3)
		var used unix.Timespec
		if !slices.Contains(actors, pid) && unix.ClockGettime(int32(^pid<<3|schedulerClock), &used) == nil {
			sum += time.Duration(used.Nano())
		}
	}
	return sum
}

const pythonHeap = `
import asyncio, json, sqlite3, ssl, time
heap = [{"i": i, "s": str(i) * 8} for i in range(800_000)]
print("ready")
while True:
    time.sleep(0.1)
    heap[int(time.time() * 1e6) % len(heap)] = {}`

// nodeAtRest keeps about 1 GiB of small objects in thousands of mappings, and wakes ten times a second.
const nodeAtRest = `
const heap = Array.from({length: 4000}, () => Array.from({length: 2500}, (_, i) => ({i, a: [i, i]})));
setInterval(() => heap[Math.random() * heap.length | 0][0] = {}, 100);
console.log("ready");`
