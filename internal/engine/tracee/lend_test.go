package tracee_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"testing"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func init() {
	// It dies while the pid in its argument has a descriptor for it.
	reexec.Register("doomed-borrower", func() {
		pid, _ := pidns.Parse[pidns.HostPID](os.Args[1])
		g, err := tracee.Stop(context.Background(), pid, patient)
		if err == nil {
			err = g.Procs[0].WithFD(func(*tracee.Process, int) { os.Exit(0) }, unix.SYS_EVENTFD2, 0, 0)
		}
		log.Fatal(err)
	})
}

func TestATracersDeathLeavesNoDescriptorAndNoZombie(t *testing.T) {
	for name, limit := range map[string]uint64{"with a free descriptor": 4, "without": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := startVictim(t, "testdata/childless.c")
			must(t, unix.Prlimit(int(v.pid), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
			holdings := func() string {
				fds, err := os.ReadDir(hostproc.Path(v.pid, "fd"))
				must(t, err)
				children, err := hostproc.Children(v.pid)
				must(t, err)
				return fmt.Sprintf("%d descriptors and %d children", len(fds), len(children))
			}
			before := holdings()
			cmd := reexec.Command("doomed-borrower", fmt.Sprint(int(v.pid)))
			cmd.SysProcAttr, cmd.Stderr = nil, os.Stderr
			must(t, cmd.Run())
			v.awaitUntraced()
			_, err := v.input.Write([]byte("\n"))
			must(t, err)
			v.expect("after the death")
			if after := holdings(); after != before {
				t.Errorf("it had %s, and has %s", before, after)
			}
		})
	}
}
