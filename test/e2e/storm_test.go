package e2e

import (
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

var crowdSize = flag.Int("crowd", 3, "actors on each worker that is cut off or given notice")

// A cry is what an actor has told the outside. Lineage has a bit for each epoch that its state has run in.
type cry struct {
	epoch, turn, lineage uint64
	micros               int64
}

type crier struct {
	name  string
	epoch uint64
}

// criers are actors that the outside hears twenty times a second. Their test fails if an instance is heard after its replacement.
type criers struct {
	*localtest.Cluster
	t     *testing.T
	app   string
	names []string

	mu   sync.Mutex
	last map[string]cry
	// rewound has the turn to which each actor has gone back, if any.
	rewound map[string]uint64
	// latest has the time of each instance's last cry.
	latest map[crier]int64
	both   []string
}

func startCriers(t *testing.T, flags ...string) *criers {
	t.Parallel()
	c := &criers{Cluster: localtest.Start(t, flags...), t: t, app: t.TempDir(), last: map[string]cry{}, rewound: map[string]uint64{}, latest: map[crier]int64{}}
	must(t, exec.Command("cc", "-O2", "-o", c.app+"/crier", "testdata/crier.c").Run())
	conn := networktest.ListenPacket(t, c.World.Outside, ":9000")
	go func() {
		for p := make([]byte, 128); ; {
			n, _, err := conn.ReadFrom(p)
			if err != nil {
				return
			}
			c.hear(string(p[:n]))
		}
	}()
	t.Cleanup(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if len(c.both) > 0 {
			t.Errorf("heard after their replacements: %.500q", c.both)
		}
	})
	return c
}

func (c *criers) hear(text string) {
	var name string
	var now cry
	_, err := fmt.Sscan(text, &name, &now.epoch, &now.turn, &now.lineage, &now.micros)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && now.micros <= c.latest[crier{name, now.epoch}] {
		return // A cut has held it unsent.
	}
	if last := c.last[name]; err != nil || now.epoch < last.epoch {
		c.both = append(c.both, text)
	} else if now.turn <= last.turn {
		c.rewound[name] = now.turn
	}
	c.last[name], c.latest[crier{name, now.epoch}] = now, now.micros
}

func (c *criers) heard() (last map[string]cry, rewound map[string]uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return maps.Clone(c.last), maps.Clone(c.rewound)
}

// hotKiB in each turn make 30 MiB a second.
const hotKiB = 1536

func (c *criers) add(node string, kib int, flags ...string) string {
	name := fmt.Sprint("a", len(c.names))
	c.names = append(c.names, name)
	c.Run(slices.Concat([]string{"run", "--name", name, "--node", node, "--copy", c.app}, flags, []string{"--", "./crier", networktest.Public.String(), name, fmt.Sprint(kib)})...)
	return name
}

// fill gives each worker the usual mix of paces, and returns once the hot ones are ahead of the store.
func (c *criers) fill(nodes ...string) {
	for _, node := range nodes {
		for i := *crowdSize - 1; i >= 0; i-- {
			if share := 100 * i / *crowdSize; share < 4 {
				awaitFollower(c.Cluster, c.add(node, hotKiB))
			} else if share < 40 {
				c.add(node, 4)
			} else {
				c.add(node, 0)
			}
		}
	}
	c.await(func(string, cry) bool { return true })
}

// await returns once each actor has been heard anew, and has passed the test.
func (c *criers) await(test func(name string, last cry) bool) {
	c.t.Helper()
	before, _ := c.heard()
	c.Eventually(func() error {
		last, _ := c.heard()
		for _, name := range c.names {
			if last[name] == before[name] || !test(name, last[name]) {
				return fmt.Errorf("%s was last heard as %+v", name, last[name])
			}
		}
		return nil
	})
}

func (c *criers) awaitReplacements() {
	c.t.Helper()
	began := time.Now()
	c.await(func(_ string, last cry) bool { return last.epoch > 1 })
	c.t.Logf("all %d were replaced after %.1f s", len(c.names), time.Since(began).Seconds())
}

func (c *criers) expectNoLoss() {
	c.t.Helper()
	c.await(func(string, cry) bool { return true })
	if _, rewound := c.heard(); len(rewound) > 0 {
		c.t.Errorf("these have gone back to a turn: %v", rewound)
	}
}

// The worker still reaches the outside and its followers. The store takes its calls again before the controllers do.
func TestACutOffCrowdIsNeitherHeardNorSaved(t *testing.T) {
	c := startCriers(t, "--bandwidth", "4MiB")
	c.fill("worker-1")
	acknowledged, _ := c.heard()
	for _, name := range c.names {
		c.Checkpoint(name)
	}
	awaitFollower(c.Cluster, c.names[len(c.names)-1])
	c.Run("fault", "isolate", "worker-1", "--from", "controller,store")
	c.awaitReplacements()
	_, rewound := c.heard()
	for name, turn := range rewound {
		if turn < acknowledged[name].turn {
			t.Errorf("%s was saved after turn %d, and has gone back to %d", name, acknowledged[name].turn, turn)
		}
	}

	c.Run("fault", "hang", "worker-1")
	c.Run("fault", "heal", "worker-1")
	c.Run("fault", "isolate", "worker-1", "--from", "controller")
	c.Run("fault", "resume", "worker-1")
	c.Eventually(func() error {
		if left := len(actorGroups(t, c.Cluster, "worker-1")); left > 0 {
			return fmt.Errorf("%d old instances are left", left)
		}
		return nil
	})
	api := c.Client()
	for _, name := range c.names {
		c.Checkpoint(name)
		history, err := api.History(t.Context(), name)
		must(t, err)
		from := c.Inspect(name).RestoredFrom
		c.mu.Lock()
		if slices.ContainsFunc(history, func(g *v1.Generation) bool {
			return g.Generation > from && g.Time.AsTime().UnixMicro() < c.latest[crier{name, 1}]
		}) {
			t.Errorf("%s was restored from %d, and has a stale commit: %v", name, from, history)
		}
		c.mu.Unlock()
	}
	before, _ := c.heard()
	c.Run("fault", "heal", "worker-1")
	c.Run("fault", "wipe", "worker-2")
	c.Run("fault", "wipe", "worker-3")
	c.await(func(name string, last cry) bool {
		return last.epoch > before[name].epoch && last.lineage&before[name].lineage == before[name].lineage
	})
}

func (c *criers) giveNotice(nodes ...string) {
	for _, node := range nodes {
		must(c.t, unix.Kill(c.Node(node).Pid, unix.SIGUSR1))
	}
}

// Each may be the follower of the other's hot actors, and the first choice for its moves.
func TestNoticesToTwoWorkersWithHotActorsLoseNothing(t *testing.T) {
	c := startCriers(t, "--bandwidth", "4MiB", "--lease", "5s")
	c.fill("worker-1", "worker-2")
	c.giveNotice("worker-1", "worker-2")
	c.awaitReplacements()
	c.Run("fault", "wipe", "worker-1")
	c.Run("fault", "wipe", "worker-2")
	c.expectNoLoss()
}

// The outage outlasts the first save and the time for moves.
func TestANoticeWaitsForTheStore(t *testing.T) {
	c := startCriers(t, "--workers", "2", "--bandwidth", "4MiB", "--lease", "5s")
	configure(t, c.Cluster, "worker-1", "stop-timeout: 9s")
	c.fill("worker-1")
	for _, store := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "pause", store)
	}
	c.giveNotice("worker-1")
	time.Sleep(7 * time.Second)
	c.expectNoLoss()
	for _, store := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "resume", store)
	}
	c.awaitReplacements()
	c.Run("fault", "wipe", "worker-1")
	c.expectNoLoss()
}

// The silences end before, around and after the end of the leases.
func TestAFlappingZoneIsNeverHeardBesideItsReplacement(t *testing.T) {
	c := startCriers(t, "--zones", "3", "--bandwidth", "4MiB")
	c.fill("worker-1")
	for _, silence := range []time.Duration{700, 1500, 4000, 1000} {
		c.Run("fault", "pause", "zone-1")
		time.Sleep(silence * time.Millisecond)
		c.Run("fault", "resume", "zone-1")
		c.await(func(string, cry) bool { return true })
	}
	c.AwaitReady()
	for _, name := range c.names {
		c.Checkpoint(name)
	}
}

func TestTheReserveIsKeptForFailovers(t *testing.T) {
	c := startCriers(t, "--workers", "2")
	for _, controller := range []string{"controller-1", "controller-2", "controller-3"} {
		configure(t, c.Cluster, controller, "reserve: 50%")
	}
	configure(t, c.Cluster, "worker-2", "memory: 120MiB")
	c.Checkpoint(c.add("worker-1", 0))
	c.Eventually(func() error {
		_, err := c.Try("run", "--name", "new", "--node", "worker-2", "--", "true")
		if err != nil && strings.Contains(err.Error(), "keeps for failovers") {
			return nil
		}
		_, _ = c.Try("rm", "new")                                        // The leader may have yet to hear of that worker's memory.
		return fmt.Errorf("a new actor that needs the reserve: %v", err) //nolint:errorlint // It may be nil.
	})
	c.Run("fault", "kill", "worker-1")
	c.awaitReplacements()
}

// Its interval is the shortest that gets no follower, whose cuts would keep it young.
func TestAnActorLeavesAWorkerThatDoesNotSaveIt(t *testing.T) {
	c := startCriers(t, "--workers", "4", "--lease", "5s")
	configure(t, c.Cluster, "worker-2", "bandwidth: 1000")
	unsaved := c.add("worker-2", 256, "--interval", "121s")
	c.await(func(_ string, last cry) bool { return last.turn > 100 })
	c.Run("checkpoint", unsaved)
	c.Run("checkpoint", unsaved) // The first is free, and this one leaves it in debt.
	for _, least := range []int64{80_000, 160_000} {
		c.Eventually(func() error {
			if age := c.Inspect(unsaved).CheckpointAgeMS; age < least {
				return fmt.Errorf("its age is %d ms", age)
			}
			return nil
		})
	}
	c.await(func(_ string, last cry) bool { return last.epoch == 2 })
	c.expectNoLoss()
}

// The bandwidth keeps their commits from filling the disk that all tests share. On S3 only its pace makes an actor hot, and not a store that lags.
func TestOneOfFiveHotActorsLeavesItsWorker(t *testing.T) {
	c := startCriers(t, "--workers", "3", "--lease", "5s", "--as-s3", "--bandwidth", "4MiB")
	for range 5 {
		c.add("worker-1", 3*hotKiB, "--interval", "1s")
	}
	c.await(func(string, cry) bool { return true })
	c.Eventually(func() error {
		last, _ := c.heard()
		if maps.DeleteFunc(last, func(_ string, last cry) bool { return last.epoch > 1 }); len(last) != 4 {
			return fmt.Errorf("%d of five hot actors have stayed", len(last))
		}
		return nil
	})
	c.expectNoLoss()
}

// Its follower keeps it young, so it stays where it is.
func TestAFollowedActorWhoseCommitsStarveLosesOnlyWhatItsFollowerLacks(t *testing.T) {
	c := startCriers(t, "--workers", "2", "--bandwidth", "1000")
	name := c.add("worker-1", 256)
	c.await(func(_ string, last cry) bool { return last.turn > 40 })
	c.Checkpoint(name)
	c.Await(name, func(now localtest.Actor) bool { return now.CheckpointAgeMS > 8000 })
	held, _ := c.heard()
	before := awaitFollower(c.Cluster, name)
	c.Run("fault", "wipe", "worker-1")
	c.awaitReplacements()
	_, rewound := c.heard()
	if turn, back := rewound[name]; before.Epoch != 1 || back && turn < held[name].turn {
		t.Errorf("its follower had turn %d of %+v, and it has gone back to %d", held[name].turn, before, turn)
	}
}
