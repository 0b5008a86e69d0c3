package memory_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/memory"
)

func TestALoadOnDemandBeginsWithWhatWasRead(t *testing.T) {
	t.Parallel()
	if err := kernel.LoadPages(); err != nil {
		t.Skip(err)
	}
	a, out := start(t, memory.Auto, enginetest.CompileC(t, "testdata/reader.c"))
	out.Expect("ready\n")
	a.Cut()
	out.Send("\n")
	out.Expect("times\n")
	a.Source = &enginetest.Slow{Store: a.Store, Delay: time.Hour}
	a.Move()
	// Nothing else is loaded for an hour, and the program touches nothing meanwhile.
	for _, pid := range processes(a) {
		proc, err := procfs.NewProc(int(pid))
		check(t, err)
		for began, loaded := time.Now(), uint64(0); loaded < 40*256<<10; time.Sleep(time.Millisecond) {
			status, err := proc.NewStatus()
			check(t, err)
			if loaded = status.RssAnon; loaded > 32<<20 || time.Since(began) > enginetest.Timeout {
				t.Fatalf("%d KiB are loaded", loaded>>10)
			}
		}
	}
	out.Send("\n")
	out.ExpectCount("times\n", 2)
	if lines := strings.Split(strings.TrimSpace(out.String()), "\n"); !regexp.MustCompile(`^waited \d times$`).MatchString(lines[2]) {
		t.Errorf("for 40 pages, it %s", lines[2])
	}
}
