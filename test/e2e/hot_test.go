package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/bench"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/test/check/chaos"
	"github.com/stet-run/stet/test/workloads"
)

// A hotAgent changes far more than its worker may send the store.
type hotAgent struct {
	*bench.Agent
	t *testing.T
	c *localtest.Cluster
}

// starved is a bandwidth at which no routine commit of a hotAgent comes within a test.
const starved = "20000"

func startHot(t *testing.T, workers, bandwidth string, flags ...string) hotAgent {
	t.Helper()
	return startHotIn(t, localtest.Start(t, append(flags, "--workers", workers, "--bandwidth", bandwidth)...))
}

func startHotIn(t *testing.T, c *localtest.Cluster) hotAgent {
	t.Helper()
	l, err := workloads.Find("c")
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*localtest.Patience)
	defer cancel()
	a, err := bench.StartAgent(ctx, c.Client(), "hot", "worker-1", 0, bench.Member{Language: l, Load: workloads.Load{MemoryMiB: 32, FilesMiB: 32, RateMiB: 48, SleepMs: 5}})
	must(t, err)
	c.Await(a.Name, func(now localtest.Actor) bool { return now.Generation > 0 })
	return hotAgent{a, t, c}
}

// ahead returns a turn that the follower has and the store has not, and the actor as it then was.
func (a hotAgent) ahead() (uint64, localtest.Actor) {
	a.t.Helper()
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.FollowerAgeMS != nil })
	return turnOf(a.t, a.Agent), awaitFollower(a.c, a.Name)
}

// awaitFollower returns the actor once its follower has a cut that began after the call.
func awaitFollower(c *localtest.Cluster, name string) localtest.Actor {
	since := time.Now()
	asked := since
	return c.Await(name, func(now localtest.Actor) bool {
		defer func() { asked = time.Now() }()
		return now.FollowerAgeMS != nil && *now.FollowerAgeMS < asked.Sub(since).Milliseconds()
	})
}

// awaitFailover returns the actor once it runs in a later epoch, and has checked itself.
func (a hotAgent) awaitFailover(before localtest.Actor) localtest.Actor {
	a.t.Helper()
	now := a.c.Await(a.Name, func(now localtest.Actor) bool { return now.State == "running" && now.Epoch > before.Epoch })
	turnOf(a.t, a.Agent)
	must(a.t, a.Check(a.t.Context()))
	actor, err := a.c.Client().Inspect(a.t.Context(), a.Name)
	if must(a.t, err); actor.GetLastLoss().GetGeneration() != now.RestoredFrom || now.RestoredFrom < before.Generation {
		a.t.Errorf("generation %d was saved, it runs from %d, and its loss is %v", before.Generation, now.RestoredFrom, actor.GetLastLoss())
	}
	return now
}

// expectAdoption fails its owner, and expects the agent to go on from its follower's cut.
func (a hotAgent) expectAdoption(fault func(owner string)) (owner string) {
	a.t.Helper()
	turn, before := a.ahead()
	fault(before.Node)
	if now := a.awaitFailover(before); now.RestoredFrom <= before.Generation || turnOf(a.t, a.Agent) < turn {
		a.t.Errorf("its follower had turn %d, beyond generation %d, and now: %+v", turn, before.Generation, now)
	}
	return before.Node
}

func (a hotAgent) wipe(node string) { a.c.Run("fault", "wipe", node) }

// stored returns the newest generation in the store.
func (a hotAgent) stored() (newest uint64) {
	history, err := a.c.Client().History(a.t.Context(), a.Name)
	must(a.t, err)
	for _, g := range history {
		newest = max(newest, g.GetGeneration())
	}
	return newest
}

func other(worker string) string {
	return map[string]string{"worker-1": "worker-2", "worker-2": "worker-1"}[worker]
}

func TestAHotActorGoesOnFromItsFollowersCut(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	_, before := a.ahead()
	if before.CheckpointAgeMS <= *before.FollowerAgeMS {
		t.Errorf("a provisional cut is shown as saved: %+v", before)
	}
	for shown := a.c.Run("inspect", a.Name); !strings.Contains(shown, "On its follower:"); shown = a.c.Run("inspect", a.Name) {
		_, now := a.ahead()
		if now.Generation == before.Generation { // Only the commit of the agent's growth may hold the newest cut for a moment.
			t.Fatalf("no provisional cut is shown:\n%s", shown)
		}
		before = now
	}
	for _, fault := range [][2]string{{"wipe", "start"}, {"pause", "resume"}, {"isolate", "heal"}} {
		owner := a.expectAdoption(func(owner string) { a.c.Run("fault", fault[0], owner) })
		a.c.Run("fault", fault[1], owner)
	}
	a.c.Run("fsck", a.Name)
}

func TestAHotActorsCutOutlastsItsInstanceAndACordon(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	a.expectAdoption(func(owner string) { must(t, chaos.KillProgram(a.c.Node(owner), volume.ServerName)) })

	turn, before := a.ahead()
	for _, store := range []string{"store-1", "store-2"} { // So that the owner cannot commit in its place.
		a.c.Run("fault", "pause", store)
	}
	_, _ = a.c.Try("node", "drain", "--timeout", "1ms", other(before.Node)) // The cordon stays.
	a.wipe(before.Node)
	for _, store := range []string{"store-1", "store-2"} {
		a.c.Run("fault", "resume", store)
	}
	a.c.Run("fault", "start", before.Node)
	if a.awaitFailover(before); turnOf(t, a.Agent) < turn {
		t.Errorf("its cordoned follower had turn %d, and it has gone back", turn)
	}
	a.c.Run("fsck", a.Name)
}

func TestAHotActorsFilesComeFromItsFollowersMirrorAsFarAsThatIsRight(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	follower := a.c.Node("worker-2")
	var mirrors []string
	a.c.Eventually(func() (err error) {
		if mirrors, err = filepath.Glob(follower.Disk + "/warm/*.blocks"); len(mirrors) != 1 {
			return errors.Join(err, errors.New("it has no mirror"))
		}
		return nil
	})
	mirror, err := os.OpenFile(mirrors[0], os.O_WRONLY, 0)
	must(t, err)
	defer mirror.Close()
	a.expectAdoption(func(owner string) {
		for off := int64(0); ; off += 1 << 20 {
			if off, err = mirror.Seek(off, unix.SEEK_DATA); err != nil {
				break
			}
			_, err = mirror.WriteAt([]byte("damage"), off+2000)
			must(t, err)
		}
		a.wipe(owner)
	})
	if log, err := os.ReadFile(follower.Log); !regexp.MustCompile(`mirrored=[1-9]`).Match(log) {
		t.Errorf("no rebuild has used the mirror: %v", err)
	}
	a.c.Run("fsck", a.Name)
}

func TestADrainedFollowerMayBeSwitchedOff(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	_, before := a.ahead()
	if a.c.Run("node", "drain", "worker-2"); a.stored() == before.Generation {
		t.Errorf("the store still has generation %d, and nobody follows", before.Generation)
	}
}

func TestAFollowersCutFailsNoDrainAtItsDeadline(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	a.ahead()
	a.c.Run("fault", "slow", "worker-1") // Its owner then needs half a minute to commit.
	a.c.Run("node", "drain", "--timeout=1s", "worker-2")
}

func TestAFollowerGetsCutsWhileACheckpointOrAMoveWaitsForTheStore(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	for _, verb := range []string{"checkpoint", "move"} {
		a.ahead()
		faultStores(a.c, "slow")
		// Any later cut takes half a minute over those links, however little the agent has got done.
		a.c.Run("exec", a.Name, "--", "sh", "-c", "head -c 80M /dev/urandom >/tmp/ballast")
		began, done := time.Now(), make(chan error, 1)
		go func() {
			_, err := a.c.Try(verb, a.Name)
			done <- err
		}()
		awaitFollower(a.c, a.Name) // This cut may be from before the call.
		awaitFollower(a.c, a.Name)
		if waited := time.Since(began); a.c.Inspect(a.Name).CheckpointAgeMS < waited.Milliseconds() || len(done) > 0 {
			t.Errorf("its follower got no cut before the %s's commit", verb)
		}
		faultStores(a.c, "heal")
		must(t, <-done)
	}
	must(t, a.Check(t.Context()))
}

func TestAFollowersFailureCostsAHotActorOnlyTime(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	a.ahead()
	a.c.Run("fault", "pause", "worker-2")
	a.c.Checkpoint(a.Name) // A second would wait until the budget had paid for this one.
	a.c.Run("fault", "resume", "worker-2")
	a.ahead()
	a.c.Run("fault", "isolate", "worker-2")
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.FollowerAgeMS == nil })
	a.c.Run("fault", "heal", "worker-2")
	a.ahead()
	a.wipe("worker-2") // It must be sent all the earlier cuts again.
	a.c.Run("fault", "start", "worker-2")
	if owner := a.expectAdoption(a.wipe); owner != "worker-1" {
		t.Errorf("it had gone to %s", owner)
	}
}

func TestAHotActorFallsBackToItsGeneration(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	for name, spoil := range map[string]func(follower string){
		"its follower dies too": func(follower string) { a.wipe(follower); a.c.Run("fault", "start", follower) },
		"its follower's copy is damaged": func(follower string) {
			packs, err := filepath.Glob(a.c.Node(follower).Disk + "/warm/*/*")
			must(t, err)
			for _, pack := range packs {
				if f, err := os.OpenFile(pack, os.O_WRONLY, 0); err == nil { // It may have been dropped.
					_, err = f.WriteAt(bytes.Repeat([]byte("damage"), 10), 100)
					must(t, errors.Join(err, f.Close()))
				}
			}
			must(t, chaos.SpoilCuts(a.c.Node(follower), 64<<10))
			a.c.Run("fault", "resume", follower)
		},
	} {
		_, before := a.ahead()
		a.c.Run("fault", "pause", other(before.Node))
		a.wipe(before.Node)
		before.Generation = a.stored() // An owner that has heard of its follower's end commits.
		spoil(other(before.Node))
		if now := a.awaitFailover(before); now.RestoredFrom != before.Generation {
			t.Errorf("%s: generation %d was saved, and now: %+v", name, before.Generation, now)
		}
		a.c.Run("fault", "start", before.Node)
	}
	a.c.Run("fsck", a.Name)
}

func TestAFollowersCutOutlastsAnOutageOfTheStore(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	a.ahead()
	a.c.Run("fault", "pause", "store-1")
	a.c.Run("fault", "kill", "store-2")
	a.expectAdoption(func(owner string) {
		a.wipe(owner)
		a.c.Run("fault", "resume", "store-1")
	})
}

func TestAFollowerGetsCutsFromAWorkerThatHasRestartedWithoutTheStore(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved, "--lease=5s")
	a.ahead()
	faultStores(a.c, "hang")
	a.c.Run("fault", "restart", "worker-1")
	a.expectAdoption(func(owner string) {
		a.wipe(owner)
		faultStores(a.c, "resume")
	})
}

func TestProvisionalCutsReachTheStoreByEveryWay(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	restart := func(before localtest.Actor) {
		a.c.Run("fault", "restart", before.Node)
		a.c.Await(a.Name, func(now localtest.Actor) bool { return now.State == "running" && now.Generation > before.Generation })
	}
	for _, way := range []func(before localtest.Actor){
		restart,
		func(before localtest.Actor) { // The volume has forgotten what these held.
			a.c.Run("fault", "hang", before.Node)
			packs, err := filepath.Glob(a.c.Node(before.Node).Disk + "/actors/*/spool/[0-9a-f]*")
			for _, pack := range packs {
				err = errors.Join(err, os.Remove(pack))
			}
			if must(t, err); len(packs) == 0 {
				t.Error("it has no spool")
			}
			restart(before)
		},
		func(localtest.Actor) { a.c.Run("move", a.Name) },
		func(localtest.Actor) {},
	} {
		turn, before := a.ahead()
		way(before)
		a.c.Run("suspend", a.Name)
		a.c.Run("resume", a.Name)
		if after := turnOf(t, a.Agent); after < turn {
			t.Errorf("it went back from turn %d to %d", turn, after)
		}
		must(t, a.Check(t.Context()))
	}
	a.c.Run("fsck", a.Name)
}

func TestAHotActorIsCommittedWithinItsBudgetAndCoolsDown(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", "3000000")
	_, before := a.ahead()
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.Generation > before.Generation })
	_, err := localtest.Fetch(t.Context(), before.URLs[workloads.Port]+workloads.Load{RateMiB: 0.1, SleepMs: 50}.PacePath())
	must(t, err)
	young := 0
	a.c.Await(a.Name, func(now localtest.Actor) bool {
		if now.Generation > before.Generation && now.FollowerAgeMS == nil {
			before, young = now, young+1
		}
		return young > 5
	})
	a.wipe(before.Node)
	a.awaitFailover(before)
	a.c.Run("fsck", a.Name)
}

func TestAFollowersCutCountsAgainAfterARecoveryOfTheStore(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	_, before := a.ahead()
	a.c.AwaitReady()
	for _, verb := range []string{"wipe", "start"} {
		a.c.Run("fault", verb, "store-2")
		a.c.Run("fault", verb, "store-3")
	}
	a.c.Eventually(func() error { _, err := a.c.Try("node", "recover", "--accept-loss"); return err })
	a.c.AwaitReady()
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.Generation > before.Generation })
	a.expectAdoption(a.wipe)
}

func TestAFollowerThatFailsEveryRebuildStillCommitsItsCut(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved)
	dir := filepath.Join(a.c.Node("worker-2").Disk, "actors")
	must(t, errors.Join(os.Remove(dir), os.Symlink("nowhere", dir)))
	turn, before := a.ahead()
	a.wipe(before.Node)
	a.c.Await(a.Name, func(now localtest.Actor) bool { return now.Generation > before.Generation && now.State == "pending" })
	awaitUnrestorable(a.c, 1)
	must(t, os.Remove(dir))
	must(t, os.MkdirAll(dir, 0o700)) // A rebuild may have made it.
	awaitUnrestorable(a.c, 0)
	if now := a.awaitFailover(before); now.RestoredFrom <= before.Generation || turnOf(t, a.Agent) < turn {
		t.Errorf("its follower had turn %d, beyond generation %d, and now: %+v", turn, before.Generation, now)
	}
}
