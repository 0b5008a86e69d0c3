package main

import (
	"context"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/chaos"
)

// programs are those that a node runs for itself and for its actors.
var programs = []string{"stet", "stet-volume", "stet-watchdog", "stet-sockets", "stet-tracer", "stet-keeper", "stet-copier"}

const pauses = "pauses (ms)"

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
			r.add(pauses, 5, actor.GetUsage().GetLastPause().AsDuration().Seconds()*1000)
			r.add("checkpoint age of "+kind+" (s)", map[string]float64{"others": 3, "hot agents": 15}[kind], saved.Seconds())
			r.add("age of the newest cut of "+kind+" (s)", 0.5, cut.AsDuration().Seconds())
			r.add("memory of "+actor.GetName()+" (MiB)", 32, float64(actor.GetUsage().GetMemoryBytes()>>20))
		})
	}
	return nil
}

func (t *turn) sampleElders() {
	for _, node := range append(elders[1:len(elders):len(elders)], elderEgress) {
		t.sample(node)
	}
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
		r.add(node+": memory (MiB)", 32, memory/(1<<20))
		r.add(node+": threads", 8, threads)
		r.add(node+": descriptors", 16, descriptors)
		r.add(node+": disk (MiB)", 64, disk/(1<<20))
	})
}
