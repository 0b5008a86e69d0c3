package fence_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/node/fence"
)

// The freeze comes halfway, so a wait that starts its timeout again is seconds late.
func TestAFenceFailsNoWaitAndRestartsNoTimeout(t *testing.T) {
	for name, before := range map[string]func(*enginetest.Actor){"new": func(*enginetest.Actor) {}, "restored": (*enginetest.Actor).Move} {
		t.Run(name, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			a := enginetest.New(t)
			f, err := fence.Open(t.TempDir())
			must(err)
			defer func() { must(errors.Join(f.Release("a"), f.Close())) }()
			out := a.StartC("testdata/waits.c")
			out.Expect("ready\n")
			time.Sleep(2500 * time.Millisecond)
			before(a)
			cgroup := a.Sandbox.Cgroup().UnifiedPath()
			f.OnThaw("a", a.Tree.FindAlarms)
			must(errors.Join(f.Extend("lease", fence.Now()+time.Second), f.Admit("a", cgroup, nil, "lease")))
			for events := []byte(nil); !strings.Contains(string(events), "frozen 1"); time.Sleep(10 * time.Millisecond) {
				events, err = os.ReadFile(filepath.Join(cgroup, "cgroup.events"))
				must(err)
			}
			time.Sleep(2200 * time.Millisecond) // Longer than the slack of the waits.
			must(f.Extend("lease", fence.Now()+time.Hour))
			out.Send("\n")
			out.Succeed()
		})
	}
}
