package fence

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The test's write stands for the late one of a watchdog that has been replaced.
func TestAStrayFreezeIsEndedAndFailsNoWait(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	actor, input, _, tid := r.start("waiter")
	eventually(t, "the actor waits", func() bool {
		where, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", tid))
		return string(where) == "ep_poll" || string(where) == "do_epoll_wait"
	})
	r.admit("one", time.Hour)
	told := make(chan struct{})
	r.OnThaw("a", func() { close(told) })

	e := r.ownActor(0)
	setFrozen(&e, "1")
	eventually(t, "the freeze has ended", func() bool { return !toldToFreeze(&e) })
	wantClosed(t, told)
	r.wantRunning()
	must(t, errors.Join(input.Close(), actor.Wait()))
}

func TestAStrayThawIsEnded(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must(t, r.Admit("a", r.cgroup, r.link, ""))
	e := r.ownActor(0)
	setFrozen(&e, "0")
	r.wantFenced()
}

// A watchdog reads the table and stands still. Meanwhile the actor is frozen for good reason.
func TestAnOldReadingOfTheTableThawsNoActor(t *testing.T) {
	for name, meanwhile := range map[string]func(*rig){
		"a handover": func(r *rig) { must(r.t, r.table.Put(uint32(1), new(r.ownActor(0)))) },
		"a release":  func(r *rig) { must(r.t, r.table.Delete(uint32(1))) },
		"a relief":   func(r *rig) { must(r.t, r.table.Put(watchdogKey, &entry{Actor: digest{2}})) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.watchdog.close(true)
			e, old := r.ownActor(Now()+time.Hour), post{r.table, digest{1}}
			must(t, errors.Join(r.table.Put(watchdogKey, &entry{Actor: old.token}), r.table.Put(uint32(1), &e)))
			meanwhile(r)
			setFrozen(&e, "1")
			apply(map[uint32]entry{1: e}, Now(), old.mayThaw, mendings{}, nil)
			if !toldToFreeze(&e) {
				t.Error("the actor was thawed")
			}
		})
	}
}

// A local cluster pauses a whole node so.
func TestAFreezeFurtherUpIsLeftAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	inner := filepath.Join(r.cgroup, "inner")
	must(t, os.Mkdir(inner, 0o755))
	defer os.Remove(inner)
	node := r.ownActor(0)
	setFrozen(&node, "1")
	must(t, errors.Join(r.Extend("one", Now()+time.Hour), r.Admit("a", inner, nil, "one")))
	eventually(t, "the node is frozen", r.frozen)
}

func BenchmarkLookAtAFreezer(b *testing.B) {
	e := newRig(b).ownActor(0)
	for b.Loop() {
		toldToFreeze(&e)
	}
}
