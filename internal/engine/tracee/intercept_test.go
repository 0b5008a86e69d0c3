package tracee_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func TestAThreadWhoseTracerEndsInASkipSeesNoFailure(t *testing.T) {
	v := startVictim(t, "testdata/reader.c")
	must(t, tracee.RefuseAndEnd(v.pid))
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		call, _ := os.ReadFile(hostproc.Path(v.pid, "syscall"))
		if strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_PAUSE, " ")) {
			return
		} else if status, _ := hostproc.ReadStatus(v.pid); status.State == 'Z' || time.Since(began) > patient.Limit {
			t.Fatalf("it is not parked, but in state %c", status.State)
		}
	}
}
