package tracee

import (
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
)

// A thread that the stop never saw may end between two readings of a survey, and leave a sibling its children or a signal.
func TestASurveyIsRepeatedIfAnUnknownThreadEndsDuringIt(t *testing.T) {
	const leader, sibling pidns.HostPID = 100, 101
	for siblingSaw, want := range map[int][]pidns.HostPID{2: nil, 3: {leader}} {
		s := &stopper{Group: &Group{root: leader}, roster: new(Roster), threads: map[pidns.HostPID]*Thread{
			leader:  {Tid: leader, state: stopped, Status: hostproc.Status{Tgid: leader, NSTid: 1, Threads: 2}},
			sibling: {Tid: sibling, state: stopped, Status: hostproc.Status{Tgid: leader, NSTid: 2, Threads: siblingSaw}},
		}}
		if tids, _, err := s.missing(); err != nil || !slices.Equal(tids, want) {
			t.Errorf("with a sibling that has counted %d threads, %v are missing (%v), want %v", siblingSaw, tids, err, want)
		}
	}
}
