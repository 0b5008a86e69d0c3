package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// shouter keeps telling an outside service its epoch.
const shouter = `
import socket, sys, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    try:
        s.sendto(open("/run/stet/epoch", "rb").read().strip(), (sys.argv[1], 9000))
    except OSError:
        pass
    time.sleep(0.005)
`

// A service notes each change of sender.
type service struct {
	mu    sync.Mutex
	heard []string
}

func listen(t *testing.T, c *localtest.Cluster) *service {
	s, conn := &service{}, networktest.ListenPacket(t, c.World.Outside, ":9000")
	go func() {
		for p := make([]byte, 64); ; {
			n, _, err := conn.ReadFrom(p)
			if err != nil {
				return
			}
			s.mu.Lock()
			s.heard = slices.Compact(append(s.heard, string(p[:n])))
			s.mu.Unlock()
		}
	}()
	return s
}

func (s *service) hasHeard(want ...string) func() error {
	return func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !slices.Equal(s.heard, want) {
			return fmt.Errorf("heard from epochs %v, want %v", s.heard, want)
		}
		return nil
	}
}

// actorGroups returns the cgroup.events of each actor on a node.
func actorGroups(t *testing.T, c *localtest.Cluster, node string) (events []string) {
	must(t, filepath.WalkDir(c.Node(node).Cgroup, func(path string, _ os.DirEntry, err error) error {
		if err == nil && strings.HasPrefix(filepath.Base(path), "stet-") && path != c.Node(node).Cgroup {
			if data, err := os.ReadFile(path + "/cgroup.events"); err == nil {
				events = append(events, string(data))
			}
		}
		return nil
	}))
	return events
}

func TestACutOffWorkerIsFencedBeforeItsActorsAreReplaced(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][][]string{
		// The way to the outside stays open, so only the fence can silence the actor.
		"partitioned": {{"isolate", "worker-1", "--from", "controller,store"}},
		"hung":        {{"hang", "worker-1"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := localtest.Start(t, "--workers", "2")
			outside := listen(t, c)
			c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "200ms", "--", "python3", "-c", shouter, networktest.Public.String())
			c.Eventually(outside.hasHeard("1"))
			acknowledged := c.Checkpoint("a")
			for _, fault := range faults {
				c.Run(append([]string{"fault"}, fault...)...)
			}

			c.Eventually(outside.hasHeard("1", "2"))
			if groups := actorGroups(t, c, "worker-1"); len(groups) != 1 || !strings.Contains(groups[0], "frozen 1") {
				t.Errorf("the replacement runs, and the old instance is: %q", groups)
			}
			if now := c.Await("a", func(now localtest.Actor) bool { return now.State == "running" }); now.RestoredFrom < acknowledged {
				t.Errorf("generation %d was acknowledged, and now: %+v", acknowledged, now)
			}
			c.Run("exec", "a", "--", "touch", "written-by-epoch-2")
			c.Run("suspend", "a")
			saved := c.Inspect("a").Generation

			// The old owner comes back with a cut in hand, and nothing else commits.
			c.Run("fault", "heal", "worker-1")
			c.Run("fault", "resume", "worker-1")
			c.Eventually(func() error {
				if len(actorGroups(t, c, "worker-1")) > 0 {
					return errors.New("the old instance is still there")
				}
				return nil
			})
			must(t, outside.hasHeard("1", "2")())
			c.Run("resume", "a")
			if now := c.Inspect("a"); now.RestoredFrom != saved {
				t.Errorf("suspended at generation %d, and now: %+v", saved, now)
			}
			c.Run("exec", "a", "--", "test", "-e", "written-by-epoch-2")
		})
	}
}
