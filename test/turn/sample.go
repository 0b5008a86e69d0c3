package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/chaos"
)

// programs are those that a node runs for itself and for its actors.
var programs = []string{"stet", "stet-volume", "stet-watchdog", "stet-sockets", "stet-tracer", "stet-keeper", "stet-copier"}

const storeHeap, storeHeapNoise = elderStore + ": other heap (MiB)", 16

func (r *record) add(name string, noise, value float64) {
	if r.Series[name] == nil {
		r.Series[name] = &series{Noise: noise}
	}
	r.Series[name].Points = append(r.Series[name].Points, point{time.Now(), value})
}

// list notes the actors' losses, pauses, ages and memory.
func (t *turn) list(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, promised)
	defer cancel()
	for actor, err := range t.api.List(ctx) {
		if err != nil {
			return err
		}
		t.note(func(r *record) {
			a, last := r.Agents[actor.GetName()], actor.GetLastLoss()
			if l := (loss{last.GetTime().AsTime(), last.GetCutTime().AsTime(), last.GetGeneration()}); last != nil && !slices.Contains(a.Losses, l) {
				a.Losses = append(a.Losses, l)
			}
			if actor.GetState() != "running" || actor.GetUsage().GetLastPause().AsDuration() == 0 {
				return
			}
			saved, cut, kind := actor.GetCheckpointAge().AsDuration(), actor.GetFollowerAge(), "others"
			if cut == nil {
				cut = actor.GetCheckpointAge()
			}
			if slices.ContainsFunc(members, func(m member) bool { return m.name == actor.GetName() && m.pace == bench.Hot }) {
				kind = "hot agents"
			}
			r.add("pauses (ms)", 5, actor.GetUsage().GetLastPause().AsDuration().Seconds()*1000)
			r.add("checkpoint age of "+kind+" (s)", map[string]float64{"others": 3, "hot agents": 15}[kind], saved.Seconds())
			r.add("age of the newest cut of "+kind+" (s)", 0.5, cut.AsDuration().Seconds())
			r.add("memory of "+actor.GetName()+" (MiB)", 32, float64(actor.GetUsage().GetMemoryBytes()>>20))
		})
	}
	return nil
}

// sampleElders leaves out the worker, which [turn.emptyElder] samples.
func (t *turn) sampleElders(ctx context.Context) {
	for _, node := range []string{elderStore, elderController, elderGateway, elderEgress} {
		t.sample(node)
	}
	t.sampleStoreHeap(ctx)
}

// storeCacheMiB is the size of the cache of a store node's database, which takes longer than a turn to fill.
const storeCacheMiB = 512

// sampleStoreHeap tells that cache from the rest of the elder store's live heap, so that it hides no leak.
func (t *turn) sampleStoreHeap(ctx context.Context) {
	data, err := t.api.Profile(ctx, elderStore, "heap", nil)
	if err != nil { // A series with too few samples fails the turn.
		return
	}
	heap, err := profile.ParseData(data)
	if err != nil {
		return
	}
	live := slices.IndexFunc(heap.SampleType, func(v *profile.ValueType) bool { return v.Type == "inuse_space" })
	cached := map[bool]float64{}
	for _, s := range heap.Sample {
		cached[slices.ContainsFunc(s.Location, func(l *profile.Location) bool {
			return slices.ContainsFunc(l.Line, func(l profile.Line) bool { return strings.HasSuffix(l.Function.Name, "/internal/manual.New") })
		})] += float64(s.Value[live]) / (1 << 20)
	}
	t.note(func(r *record) {
		r.add(elderStore+": heap in its database's cache (MiB)", storeCacheMiB, cached[true])
		r.add(storeHeap, storeHeapNoise, cached[false])
	})
}

// sample notes what a node's processes and disk hold. Each store node has a replica of all, so its disk shows the store's bytes.
// Whatever ends or is deleted meanwhile counts for nothing.
func (t *turn) sample(node string) {
	info, err := local.Describe(t.dir, node)
	if err != nil || info.Pid == 0 {
		return
	}
	var memory, threads, descriptors, disk float64
	for _, program := range programs {
		pids, _ := chaos.Processes(info, program)
		for _, pid := range pids {
			if proc, err := procfs.NewProc(pid); err == nil {
				status, _ := proc.NewStatus()
				stat, _ := proc.Stat()
				open, _ := proc.FileDescriptorsLen()
				memory += float64(status.RssAnon + status.RssShmem)
				threads += float64(stat.NumThreads)
				descriptors += float64(open)
			}
		}
	}
	_ = filepath.WalkDir(info.Disk, func(path string, _ fs.DirEntry, _ error) error {
		var stat syscall.Stat_t
		if syscall.Lstat(path, &stat) == nil {
			disk += float64(stat.Blocks * 512)
		}
		return nil
	})
	t.note(func(r *record) {
		noise := 32.0
		if node == elderStore { // Go lets a heap grow to twice what is live.
			noise += 2 * storeCacheMiB
		}
		r.add(node+": memory (MiB)", noise, memory/(1<<20))
		r.add(node+": threads", 8, threads)
		r.add(node+": descriptors", 16, descriptors)
		r.add(node+": disk (MiB)", 64, disk/(1<<20))
	})
}
