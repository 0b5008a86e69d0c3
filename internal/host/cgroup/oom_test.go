package cgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A madeUpGroup has files in place of the kernel's, as a real shortage of the machine's memory could hang it.
type madeUpGroup struct {
	*Group
	t                *testing.T
	watch            *OOMWatch
	kills, shortages int
	logged           string
}

func newMadeUpGroup(t *testing.T, legacy bool) *madeUpGroup {
	dir := filepath.Join(t.TempDir(), "actor")
	g := &madeUpGroup{Group: &Group{paths: Paths{Unified: dir, Memory: dir}}, t: t}
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	if legacy {
		g.paths.Unified = "elsewhere"
		for _, file := range []string{"cgroup.event_control", "../cgroup.event_control", "../memory.oom_control"} {
			g.set(file, "")
		}
	}
	g.kill(0)
	usual := kernelLog
	kernelLog = filepath.Join(dir, "kmsg")
	t.Cleanup(func() { kernelLog = usual })
	g.log()
	return g
}

// These lines are as mm/oom_kill.c writes them.
const (
	ownVictim     = "oom-kill:constraint=CONSTRAINT_MEMCG,nodemask=(null),cpuset=/,mems_allowed=0,oom_memcg=/w/actor,task_memcg=/w/actor,task=cc1,pid=7,uid=9"
	parentsVictim = "oom-kill:constraint=CONSTRAINT_MEMCG,nodemask=(null),cpuset=/,mems_allowed=0,oom_memcg=/w,task_memcg=/w/actor,task=cc1,pid=7,uid=9"
	hostsVictim   = "oom-kill:constraint=CONSTRAINT_NONE,nodemask=(null),cpuset=/,mems_allowed=0,global_oom,task_memcg=/w/actor,task=cc1,pid=7,uid=9"
	neighbour     = "oom-kill:constraint=CONSTRAINT_NONE,nodemask=(null),cpuset=/,mems_allowed=0,global_oom,task_memcg=/w/other,task=/actor,task=,pid=7,uid=9"
	groupsKill    = "Memory cgroup out of memory: Killed process 7 (cc1) total-vm:8kB, anon-rss:4kB, file-rss:0kB, shmem-rss:0kB, UID:9 pgtables:4kB oom_score_adj:0"
	hostsKill     = "Out of memory: Killed process 7 (cc1) total-vm:8kB, anon-rss:4kB, file-rss:0kB, shmem-rss:0kB, UID:9 pgtables:4kB oom_score_adj:0"
)

func (g *madeUpGroup) log(lines ...string) {
	for _, line := range lines {
		g.logged += "3,1,1,-;" + line + "\n"
	}
	g.set("kmsg", g.logged)
}

func (g *madeUpGroup) set(file, text string) {
	if err := os.WriteFile(filepath.Join(g.paths.Memory, file), []byte(text), 0o600); err != nil {
		g.t.Fatal(err)
	}
}

func (g *madeUpGroup) kill(count int) {
	g.kills += count
	g.set("memory.events", fmt.Sprintf("oom %d\noom_kill %d\n", g.shortages, g.kills))
	g.set("memory.oom_control", fmt.Sprintf("oom_kill %d\n", g.kills))
}

func (g *madeUpGroup) signal(eventfds ...int) {
	for _, fd := range eventfds {
		if _, err := unix.Write(fd, binary.NativeEndian.AppendUint64(nil, 1)); err != nil && !errors.Is(err, unix.EBADF) { // Version 2 has none.
			g.t.Fatal(err)
		}
	}
}

func (g *madeUpGroup) begin() {
	g.watch = g.WatchOOM()
	g.t.Cleanup(g.watch.Close)
}

func (g *madeUpGroup) expect(after time.Duration, own, outside int64) {
	g.t.Helper()
	if k, err := g.watch.Look(time.Now().Add(after)); err != nil || k.Own != own || k.Outside != outside {
		g.t.Errorf("the kills are %+v, %v; want %d for its limit and %d others", k, err, own, outside)
	}
}

func TestAKillIsTheGroupsOwnOnlyAfterItHasRunOut(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		g := newMadeUpGroup(t, legacy)
		g.begin()
		g.set("memory.failcnt", "1000") // Its cache of files has filled it.
		g.kill(1)
		g.expect(0, 0, 1)

		g.signal(g.watch.above, g.watch.notices)
		g.kill(1)
		g.expect(0, 0, 1)

		g.shortages++
		g.signal(g.watch.notices)
		g.kill(0)
		g.expect(0, 0, 0)
		g.kill(2)
		g.expect(time.Second, 2, 0)

		g.kill(1)
		g.expect(time.Minute, 0, 1)
	}
}

func TestAWatchJudgesTheKillsFromBeforeIt(t *testing.T) {
	for _, legacy := range []bool{false, true} {
		for met := range 2 {
			g := newMadeUpGroup(t, legacy)
			g.shortages = met
			g.set("memory.failcnt", fmt.Sprint(met))
			g.kill(1)
			g.begin()
			g.expect(0, 0, int64(1-met))
		}
	}
}

func TestTheLogTellsAHostsKillJustAfterTheGroupsOwnShortage(t *testing.T) {
	for name, c := range map[string]struct {
		before, after []string // the lines around the kill's count
		outside       bool
	}{
		"its own":                                       {[]string{ownVictim}, []string{groupsKill}, false},
		"its own, in two records":                       {[]string{ownVictim[:strings.Index(ownVictim, ",task_memcg")], "eth0: link up", ",task_memcg=/w/actor,task=cc1,pid=7,uid=9"}, []string{groupsKill}, false},
		"its own, one of many":                          {nil, []string{groupsKill}, false},
		"beside a neighbour's":                          {[]string{neighbour, hostsKill, ownVictim}, []string{groupsKill}, false},
		"for a limit further up":                        {[]string{parentsVictim}, []string{groupsKill}, true},
		"the host's":                                    {[]string{hostsVictim}, []string{hostsKill}, true},
		"the host's, in two records":                    {[]string{hostsVictim[:strings.Index(hostsVictim, ",task_memcg")], "eth0: link up", ",task_memcg=/w/actor,task=cc1,pid=7,uid=9"}, []string{hostsKill}, true},
		"the host's, after a neighbour that was spared": {[]string{strings.Replace(neighbour, "pid=7", "pid=6", 1), "Out of memory: OOM victim 6 (cc1) is already exiting. Skip killing the task"}, []string{hostsKill}, true},
		"the host's, one of many":                       {nil, []string{hostsKill}, true},
	} {
		for looks := range 4 { // Its bits are the gaps in which a look falls.
			g := newMadeUpGroup(t, false)
			g.begin()
			g.shortages++
			var outside int64
			for i, step := range []func(){func() { g.log(c.before...) }, func() { g.kill(1) }, func() { g.log(c.after...) }} {
				if step(); i == 2 || looks>>i&1 == 1 {
					k, err := g.watch.Look(time.Unix(1, 0))
					if err != nil {
						t.Fatal(err)
					}
					outside += k.Outside
				}
			}
			if outside > 0 != c.outside {
				t.Errorf("%s, with looks %02b: %d kills were not for its limit", name, looks, outside)
			}
		}
	}
}

func TestTheLogTellsAHostsKillFromBeforeTheWatch(t *testing.T) {
	for outside, lines := range [][]string{{ownVictim, groupsKill}, {hostsVictim, hostsKill}} {
		g := newMadeUpGroup(t, false)
		g.shortages = 1
		g.log(lines...)
		g.kill(1)
		g.begin()
		g.expect(0, 0, int64(outside))
	}
}

// Each instance of an actor on one worker has a group of the same name.
func TestTheHostsKillInAnEarlierGroupOfThatNameIsNotThisOnes(t *testing.T) {
	g := newMadeUpGroup(t, false)
	g.shortages = 1
	g.log(hostsVictim, hostsKill, ownVictim, groupsKill)
	g.kill(1)
	g.begin()
	g.expect(0, 0, 0)
}
