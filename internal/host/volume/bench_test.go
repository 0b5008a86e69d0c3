package volume

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const benchSize = 16 << 30

func BenchmarkOpen(b *testing.B) {
	v, im := newVolume(b, benchSize)
	im.commit(b, v)
	for _, kind := range []string{"new", "restored"} {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				c := im.config(b)
				if kind == "new" {
					c.Base = nil
				}
				v, err := Open(b.Context(), c)
				check(b, err)
				b.StopTimer()
				check(b, v.Close())
				b.StartTimer()
			}
		})
	}
}

// BenchmarkFileWork times everyday work on a volume and in a directory of the host.
// Each step starts with nothing dirty.
func BenchmarkFileWork(b *testing.B) {
	archive := filepath.Join(b.TempDir(), "src.tar")
	shell(b, "/", `tar -C "$(go env GOROOT)" -cf `+archive+" src")
	v, _ := newVolume(b, benchSize)
	steps := [][2]string{
		{"untar", "tar -xf " + archive},
		{"git", "git -C src init -q; git -C src add -A"},
		{"grep", "grep -r zzzz src || true"},
		{"1GiB", "dd if=/dev/zero of=big bs=1M count=1024"},
		{"synced", "dd if=/dev/zero of=log bs=4k count=2000 oflag=dsync"},
		{"rm", "rm -rf src big log"},
	}
	for _, place := range [][2]string{{"native", b.TempDir()}, {"volume", v.Path()}} {
		b.Run(place[0], func(b *testing.B) {
			times := map[string][]time.Duration{}
			for b.Loop() {
				for _, step := range steps {
					start := time.Now()
					shell(b, place[1], step[1])
					times[step[0]] = append(times[step[0]], time.Since(start))
					shell(b, place[1], "sync -f .")
				}
			}
			for name, t := range times {
				b.ReportMetric(quantile(t, 0.5), name+"-ms")
			}
		})
	}
}

func quantile(t []time.Duration, q float64) float64 {
	slices.Sort(t)
	return t[int(q*float64(len(t)-1)+0.5)].Seconds() * 1e3
}

// A load returns a step that writes stepBytes to a volume.
type load func(b *testing.B, dir string) (step func(i int))

const stepBytes = 256 << 10

func appendLoad(b *testing.B, dir string) func(int) {
	var f *os.File
	b.Cleanup(func() { f.Close() })
	p := make([]byte, stepBytes)
	return func(i int) {
		const perFile = 64
		var err error
		if i%perFile == 0 {
			f.Close()
			_ = os.Remove(fmt.Sprint(dir, "/", i/perFile-140)) // keeps 2.2 GiB
			f, err = os.Create(fmt.Sprint(dir, "/", i/perFile))
		}
		if _, e := f.Write(p); e != nil || err != nil {
			b.Error(err, e)
		}
	}
}

func smallFilesLoad(b *testing.B, dir string) func(int) {
	p := make([]byte, stepBytes/32)
	return func(i int) {
		_ = os.RemoveAll(fmt.Sprint(dir, "/", i-500))
		err := os.Mkdir(fmt.Sprint(dir, "/", i), 0o755)
		for n := 0; n < 32 && err == nil; n++ {
			err = os.WriteFile(fmt.Sprint(dir, "/", i, "/", n), p, 0o644)
		}
		if err != nil {
			b.Error(err)
		}
	}
}

func mmapLoad(b *testing.B, dir string) func(int) {
	shell(b, dir, "dd if=/dev/zero of=mapped bs=1M count=512; sync -f .")
	f, err := os.OpenFile(dir+"/mapped", os.O_RDWR, 0)
	check(b, err)
	defer f.Close()
	m, err := unix.Mmap(int(f.Fd()), 0, 512<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	check(b, err)
	b.Cleanup(func() { check(b, unix.Munmap(m)) })
	return func(int) {
		for range stepBytes / 4096 {
			m[rand.IntN(len(m))]++
		}
	}
}

// BenchmarkPause takes a cut every two seconds under a writer. It reports the pause,
// and the longest step of the writer in each round, which includes any throttling.
func BenchmarkPause(b *testing.B) {
	for _, c := range []struct {
		name string
		load load
		rate int // MiB/s, or 0 for flat out
	}{
		{"append-5", appendLoad, 5}, {"append-300", appendLoad, 300}, {"append-max", appendLoad, 0},
		{"files-max", smallFilesLoad, 0},
		{"mmap-5", mmapLoad, 5}, {"mmap-30", mmapLoad, 30}, {"mmap-300", mmapLoad, 300},
	} {
		b.Run(c.name, func(b *testing.B) {
			v, _ := newVolume(b, benchSize)
			step := c.load(b, v.Path())
			var running sync.Mutex // stands in for stopping the actor
			var longest, steps atomic.Int64
			var done atomic.Bool
			var writer sync.WaitGroup
			began := time.Now()
			writer.Go(func() {
				runtime.LockOSThread() // the kernel throttles by thread
				due := began
				for i := 0; !done.Load(); i++ {
					start := time.Now()
					running.Lock()
					step(i)
					running.Unlock()
					longest.Store(max(longest.Load(), int64(time.Since(start))))
					if steps.Add(1); c.rate > 0 {
						due = due.Add(time.Second * stepBytes / time.Duration(c.rate<<20))
						if time.Since(due) > 10*time.Millisecond { // lost time is not made up
							due = time.Now()
						}
						time.Sleep(time.Until(due))
					}
				}
			})
			var prepares, pauses, gaps []time.Duration
			for b.Loop() {
				time.Sleep(2 * time.Second)
				start := time.Now()
				release, err := v.Prepare(b.Context())
				check(b, err)
				prepares = append(prepares, time.Since(start))
				start = time.Now()
				running.Lock()
				cut, err := v.Cut()
				running.Unlock()
				pauses = append(pauses, time.Since(start))
				release()
				check(b, err)
				time.Sleep(200 * time.Millisecond)
				check(b, cut.Close(true))
				gaps = append(gaps, time.Duration(longest.Swap(0)))
			}
			done.Store(true)
			writer.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(steps.Load()*stepBytes>>20)/time.Since(began).Seconds(), "MiB/s")
			for name, t := range map[string][]time.Duration{"prepare": prepares, "pause": pauses, "gap": gaps} {
				b.ReportMetric(quantile(t, 0.5), name+"-p50")
				b.ReportMetric(quantile(t, 1), name+"-max")
			}
		})
	}
}
