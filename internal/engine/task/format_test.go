package task

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAZombieThatItsDebuggerHasYetToHearOfNeedsFormat4(t *testing.T) {
	for debugger, want := range map[int]bool{0: false, 7: true} {
		s := State{Processes: []*Process{{Pid: 8, Exited: &Exited{Debugger: debugger}}}}
		if s.NeedsFormat4() != want {
			t.Errorf("with debugger %d, the need for format 4 is %t", debugger, !want)
		}
	}
}

func TestWhatEarlierEnginesWouldGetWrongNeedsFormat4(t *testing.T) {
	user := Credentials{UIDs: [4]uint32{5, 5, 5, 5}}
	free := slices.Repeat([]unix.Rlimit{{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}}, unix.RLIMIT_AS+1)
	cramped := append(slices.Clone(free[:unix.RLIMIT_AS]), unix.Rlimit{Cur: 96 << 20, Max: 96 << 20})
	for name, c := range map[string]struct {
		Process
		want bool
	}{
		"a timer":                    {Process{Timers: []Timer{{}}}, false},
		"a timer of an ended task":   {Process{Timers: []Timer{{Ended: true}}}, true},
		"root's zombie":              {Process{Exited: &Exited{Credentials: new(Credentials)}}, false},
		"a user's zombie":            {Process{Exited: &Exited{Credentials: &user}}, true},
		"a leader like its thread":   {Process{Exited: &Exited{Credentials: &user}, Threads: []*Thread{{Credentials: user}}}, false},
		"a leader unlike its thread": {Process{Exited: &Exited{Credentials: new(Credentials)}, Threads: []*Thread{{Credentials: user}}}, true},
		"a limit":                    {Process{Limits: cramped, Threads: []*Thread{{}}}, false},
		"a vfork":                    {Process{Limits: free, Threads: []*Thread{{Vforked: 9}}}, false},
		"a vfork under a limit":      {Process{Limits: cramped, Threads: []*Thread{{Vforked: 9}}}, true},
	} {
		if s := (State{Processes: []*Process{&c.Process}}); s.NeedsFormat4() != c.want {
			t.Errorf("with %s, the need for format 4 is %t", name, !c.want)
		}
	}
}
