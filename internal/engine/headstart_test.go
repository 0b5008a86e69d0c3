package engine_test

import (
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestACutLeavesInitUrgentOnlyInASaturatedActor(t *testing.T) {
	a := enginetest.New(t)
	pid := int(a.Sandbox.Pid())
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(pid, &all); err != nil {
		t.Fatal(err)
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	if err := unix.SchedSetaffinity(pid, &one); err != nil {
		t.Fatal(err)
	}
	for spinners := 1; spinners <= 3; spinners++ {
		a.Start("sh", "-c", "echo spinning; while :; do :; done").Expect("spinning")
		a.Cut()
		level, err := unix.Getpriority(unix.PRIO_PROCESS, pid) // It is 20 less the nice value.
		if urgent := level > 20; err != nil || urgent != (spinners > 2) {
			t.Errorf("beside %d busy threads on one processor, init has the nice value %d (%v)", spinners, 20-level, err)
		}
	}
}
