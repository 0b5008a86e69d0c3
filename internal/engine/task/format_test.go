package task

import "testing"

func TestAZombieThatItsDebuggerHasYetToHearOfNeedsFormat4(t *testing.T) {
	for debugger, want := range map[int]bool{0: false, 7: true} {
		s := State{Processes: []*Process{{Pid: 8, Exited: &Exited{Debugger: debugger}}}}
		if s.NeedsFormat4() != want {
			t.Errorf("with debugger %d, the need for format 4 is %t", debugger, !want)
		}
	}
}
