package task

import (
	"maps"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
)

// A model models the rules for parents, sessions and groups. Its methods report whether
// the real one would allow the call.
type model struct {
	procs      map[pidns.ActorPID]*Process
	subreapers map[pidns.ActorPID]bool
}

func newKernel() *model {
	return &model{map[pidns.ActorPID]*Process{initPid: {Pid: initPid, Session: initPid, Group: initPid}}, map[pidns.ActorPID]bool{}}
}

func (k *model) any(match func(*Process) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(k.procs)), match)
}

func (k *model) fork(parent, pid pidns.ActorPID) bool {
	if k.any(func(p *Process) bool { return p.Pid == pid || p.Session == pid || p.Group == pid }) {
		return false
	}
	k.procs[pid] = &Process{Pid: pid, Parent: parent, Session: k.procs[parent].Session, Group: k.procs[parent].Group}
	return true
}

func (k *model) setsid(pid pidns.ActorPID) bool {
	if k.any(func(p *Process) bool { return p.Group == pid }) {
		return false
	}
	k.procs[pid].Session, k.procs[pid].Group = pid, pid
	return true
}

func (k *model) setpgid(pid, group pidns.ActorPID) bool {
	self := k.procs[pid]
	if self.Session == pid || group != pid && !k.any(func(p *Process) bool { return p.Group == group && p.Session == self.Session }) {
		return false
	}
	self.Group = group
	return true
}

func (k *model) exit(pid pidns.ActorPID) {
	heir := k.procs[pid].Parent
	for heir != initPid && !k.subreapers[heir] {
		heir = k.procs[heir].Parent
	}
	delete(k.procs, pid)
	delete(k.subreapers, pid)
	for _, p := range k.procs {
		if p.Parent == pid {
			p.Parent = heir
		}
	}
}

func (k *model) take(s step) bool {
	if k.procs[s.pid] == nil {
		return false
	}
	switch s.op {
	case opFork, opForkHelper:
		return k.fork(s.pid, s.arg)
	case opRetire:
		defer k.exit(s.arg)
		return k.procs[s.arg].Parent == s.pid
	case opSetsid:
		return k.setsid(s.pid)
	case opSetpgid:
		return k.setpgid(s.pid, s.arg)
	}
	k.subreapers[s.pid] = s.arg == 1
	return true
}

// saved lists the processes as a capture does.
func (k *model) saved() (list []*Process) {
	for queue := []pidns.ActorPID{initPid}; len(queue) > 0; queue = queue[1:] {
		for _, pid := range slices.Sorted(maps.Keys(k.procs)) {
			if k.procs[pid].Parent == queue[0] {
				list, queue = append(list, k.procs[pid]), append(queue, pid)
			}
		}
	}
	return list
}

// Every history of forks, exits and changes of session and group must be rebuilt exactly.
// Only one in which subreapers come and go may be refused instead.
func TestPlanRebuildsAnyFamily(t *testing.T) { checkPlans(t, false) }

func TestPlanRebuildsAnyFamilyWithReforks(t *testing.T) { checkPlans(t, true) }

func checkPlans(t *testing.T, refork bool) {
	rapid.Check(t, func(t *rapid.T) {
		k, subreapers := newKernel(), rapid.Bool().Draw(t, "subreapers")
		for next := range rapid.IntRange(1, 120).Draw(t, "length") {
			pids := slices.Sorted(maps.Keys(k.procs))
			pid := pids[len(pids)-1-rapid.IntRange(0, len(pids)-1).Draw(t, "pid")]
			switch action := rapid.SampledFrom([]rune("fffssxxgjr")).Draw(t, "action"); {
			case action == 'f' || pid == initPid:
				k.fork(pid, pidns.ActorPID(next+2))
			case action == 's':
				k.setsid(pid)
			case action == 'x':
				k.exit(pid)
			case action == 'g':
				k.setpgid(pid, pid)
			case action == 'j':
				k.setpgid(pid, k.procs[rapid.SampledFrom(pids).Draw(t, "peer")].Group)
			default:
				k.subreapers[pid] = subreapers && !k.subreapers[pid]
			}
		}
		want := k.saved()
		pids := slices.Sorted(maps.Keys(k.procs))
		order := Order{Turns: rapid.Permutation(pids).Draw(t, "turns")[:rapid.IntRange(0, len(pids)).Draw(t, "given")]}
		steps, err := plan(want, nil, order)
		if _, usual := plan(want, nil, Order{}); (err == nil) != (usual == nil) {
			t.Fatalf("one order gives %v, and the usual one %v", err, usual)
		}
		// A foster may be of no use, but must never build another family.
		order.Foster = rapid.SampledFrom(pids).Draw(t, "foster")
		order.Fosters = rapid.MapOf(rapid.SampledFrom(pids), rapid.SampledFrom(pids)).Draw(t, "fosters")
		if order.Refork = refork; refork {
			for _, p := range want {
				p.ParentThread, p.ExitSignal = p.Parent, rapid.SampledFrom([]int{int(unix.SIGCHLD), 0}).Draw(t, "signal")
			}
		}
		if fostered, failure := plan(want, nil, order); failure == nil && rapid.Bool().Draw(t, "fostered") {
			steps, err = fostered, nil
		}
		if err != nil {
			if !subreapers {
				t.Fatal(err)
			}
			return
		}
		rebuilt := newKernel()
		for _, s := range steps {
			if !rebuilt.take(s) {
				t.Fatalf("the model refuses %+v of %+v", s, steps)
			}
			if s.op == opFork && k.procs[s.pid] != nil && k.procs[s.arg].Parent != s.pid && refork { // By CLONE_PARENT.
				rebuilt.procs[s.arg].Parent = rebuilt.procs[s.pid].Parent
			}
		}
		if !slices.EqualFunc(want, rebuilt.saved(), func(a, b *Process) bool {
			return a.Pid == b.Pid && a.Parent == b.Parent && a.Session == b.Session && a.Group == b.Group
		}) {
			t.Fatalf("the steps %+v build another family", steps)
		}
	})
}
