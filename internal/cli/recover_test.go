package cli_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/recovery"
)

// The survivor missed a revocation and a move, so the head of that actor names an instance that was replaced.
func TestRecoverFromTheLastStoreDisk(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=2")
	for _, name := range []string{"calm", "moved"} {
		c.Run("run", "--name", name, "--node=worker-1", "--interval=0", "--", "sleep", "infinity")
		c.Run("exec", name, "--", "sh", "-c", "echo saved > note")
		c.Checkpoint(name)
	}
	c.Run("exec", "calm", "--", "sh", "-c", "echo unsaved > note")
	if out := c.Run("node", "recover", "--accept-loss"); !strings.Contains(out, "nothing to recover") {
		t.Fatalf("on a sound store: %s", out)
	}
	c.Eventually(func() error {
		if out := c.Run("node", "ls"); strings.Contains(out, "catching-up") {
			return errors.New(out)
		}
		return nil
	})
	kept, revoked := c.Tenant("kept"), c.Tenant("revoked")
	var tokens []struct{ ID string }
	c.JSON(&tokens, "token", "ls", "--tenant", "revoked")
	c.Run("fault", "kill", "store-1")
	c.Run("token", "revoke", tokens[0].ID)
	c.Run("move", "moved", "--to", "worker-2")
	c.Run("run", "--name", "newer", "--interval=0", "--", "sleep", "infinity")
	calm, moved := c.Inspect("calm"), c.Inspect("moved")
	c.Run("fault", "wipe", "store-2")
	c.Run("fault", "wipe", "store-3")
	for _, node := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "start", node)
	}

	c.Eventually(func() error {
		if _, err := c.Try("node", "recover"); err == nil || !strings.Contains(err.Error(), "24 of the store's 24 groups are left with one copy, on store-1") {
			return errors.Join(err, errors.New("no plan"))
		}
		return nil
	})
	out := strings.Join(strings.Fields(c.Run("node", "recover", "--accept-loss")), " ")
	if !strings.Contains(out, "carries on moved") || !strings.Contains(out, "fenced newer 0 fenced; lost all of it") || !strings.Contains(out, "Rebuilt 24") {
		t.Fatalf("it said: %s", out)
	}

	c.Run("token", "ls") // The leader reads them again.
	kept.Run("ls")
	if _, err := revoked.Try("ls"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a token whose revocation the survivor had missed: %v", err)
	}

	c.Checkpoint("calm")
	if now, note := c.Inspect("calm"), c.Run("exec", "calm", "--", "cat", "note"); now.Epoch != calm.Epoch || note != "unsaved\n" {
		t.Errorf("the actor whose head was right is now %+v, with %q", now, note)
	}
	now := c.Await("moved", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > heads.Skipped })
	if note := c.Run("exec", "moved", "--", "cat", "note"); now.RestoredFrom <= moved.Generation || note != "saved\n" {
		t.Errorf("the actor whose move was lost was %+v and is %+v, with %q", moved, now, note)
	}
	if out, err := c.Try("fsck"); strings.Count(out, "whole") != 2 || !strings.Contains(out, "its head is missing") || err == nil {
		t.Errorf("fsck says %s%v", out, err)
	}
	c.Run("rm", "newer")
	c.Run("fsck")
}

// Nothing is left of what the actors had saved but their heads. One is saved again unasked, and one as it exits.
func TestActorsThatOutliveARecoverySaveAgainWhatItHasLost(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers=2"), t.Context()
	const program = `secret=$(head -c 300000 /dev/urandom | base64); echo "$secret" >file; echo started
		while [ ! -e stop ]; do if [ -e ask ]; then rm ask; echo "$secret" >new; mv new told; fi; sleep 0.1; done`
	for _, name := range []string{"idle", "exiting"} {
		c.Run("run", "--name", name, "--node=worker-1", "--interval=0", "--", "sh", "-c", program)
		c.Run("exec", name, "--", "sh", "-c", "touch ask; while [ ! -e told ]; do sleep 0.1; done; rm told")
		c.Checkpoint(name)
	}
	store := storeOf(t, c)
	repo := snapshot.NewRepo(store)
	for _, prefix := range []string{"data/", "hostfiles/"} {
		for o, err := range store.List(ctx, prefix) {
			if err = errors.Join(err, store.Delete(ctx, o.Key)); err != nil {
				t.Fatal(err)
			}
		}
	}
	for id, err := range repo.Heads.IDs(ctx) {
		if _, failed := repo.Heads.Mark(ctx, id, "recovery"); errors.Join(err, failed) != nil {
			t.Fatal(err, failed)
		}
	}
	awaitWhole := func(name string) {
		c.Eventually(func() error {
			out, _ := c.Try("fsck", name, "--output=json")
			if !strings.Contains(out, `"generations": 1`) {
				return errors.New(out)
			}
			return nil
		})
	}
	_, _ = c.Try("exec", "exiting", "--", "touch", "stop") // The exit may cut it short.
	c.Await("exiting", func(a localtest.Actor) bool { return a.State == "exited" })
	awaitWhole("exiting")

	if err := repo.Recovery.Announce(ctx, "recovery"); err != nil {
		t.Fatal(err)
	}
	awaitWhole("idle")
	before := c.Inspect("idle")
	c.Run("fault", "wipe", "worker-1")
	c.Await("idle", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > before.Epoch })
	c.Run("exec", "idle", "--", "sh", "-c", "touch ask; while [ ! -e told ]; do sleep 0.1; done; cmp told file")
	if out := c.Run("logs", "idle"); !strings.Contains(out, "started") {
		t.Errorf("its output is %q", out)
	}
}

// addFile has an actor write a file that its sums cover, and saves it.
func addFile(c *localtest.Cluster, actor, file string) uint64 {
	c.Run("exec", actor, "--", "sh", "-c", "head -c 1M /dev/urandom >$0; sha1sum $0 >>sums; sync", file)
	return c.Checkpoint(actor)
}

// expectFenced fails unless an actor has gone back to the first of its files, whole, under new numbers.
func expectFenced(t *testing.T, c *localtest.Cluster, actor string) {
	t.Helper()
	c.Eventually(func() error { _, err := c.Try("checkpoint", actor); return err })
	c.Run("suspend", actor)
	c.Run("resume", actor)
	files, err := c.Try("exec", actor, "--", "sha1sum", "-c", "sums")
	if a := c.Inspect(actor); err != nil || files != "first: OK\n" || a.RestoredFrom < heads.Skipped {
		t.Errorf("it is %+v, with %q: %v", a, files, err)
	}
}

// The new process has never seen the heads that the lost disks had.
func TestARecoveryAfterAWorkersRestartFencesOnlyWhatHasLostCommits(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1", "--lease=5s")
	for _, name := range []string{"ahead", "level"} {
		c.Run("run", "--name", name, "--interval=0", "--", "sleep", "infinity")
		addFile(c, name, "first")
	}
	c.Run("exec", "level", "--", "sh", "-c", "echo unsaved > note")
	tenant := c.Tenant("t") // Its variables, in the operator's shell, must not decide what a recovery knows.
	c.AwaitReady()
	c.Run("fault", "kill", "store-1")
	addFile(c, "ahead", "second")
	addFile(c, "ahead", "third")
	c.Run("fault", "wipe", "store-2")
	c.Run("fault", "wipe", "store-3")
	c.Run("fault", "restart", "worker-1")
	api := c.Client()
	c.Eventually(func() error {
		if o, err := api.Overview(t.Context()); err != nil || o.Risk.GetBlocked() < 2 {
			return fmt.Errorf("the overview is %v, %w", o, err)
		}
		return nil
	})
	for _, node := range []string{"store-1", "store-2", "store-3"} {
		c.Run("fault", "start", node)
	}
	c.Eventually(func() error {
		if _, err := c.Try("node", "recover"); err == nil || !strings.Contains(err.Error(), "24 of the store's 24 groups") {
			return errors.Join(err, errors.New("no plan"))
		}
		return nil
	})
	if out := strings.Join(strings.Fields(tenant.Run("node", "recover", "--accept-loss")), " "); !strings.Contains(out, "fenced level") || !strings.Contains(out, "carries on") {
		t.Errorf("it said: %s", out)
	}
	expectFenced(t, c, "ahead")
	tenant.Run("ls")
	c.Checkpoint("level")
	if note := c.Run("exec", "level", "--", "cat", "note"); note != "unsaved\n" {
		t.Errorf("the actor whose head was right has %q", note)
	}
}

// Its volume gives only the blocks that have changed since the commit which the head lacks.
func TestARestartedWorkerBuildsOnNoHeadThatHasLostItsCommits(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers=1", "--lease=5s"), t.Context()
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	addFile(c, "a", "first")
	c.Run("checkpoint", "a", "--label=kept")
	var a struct{ ID string }
	c.JSON(&a, "inspect", "a")
	store, key := storeOf(t, c), "heads/"+a.ID
	backup, _, err := store.Get(ctx, key)
	if err != nil {
		t.Fatal(err)
	}
	// It commits by itself, so that the leader knows no better than the head.
	c.Run("exec", "a", "--", "sh", "-c", `for f in second third; do head -c 1M /dev/urandom >$f; sha1sum $f >>sums; sync
		curl -fsS -X POST --unix-socket /run/stet/socket http://stet/checkpoint || exit; done`)
	if _, err := store.Put(ctx, key, backup, blob.Condition{}); err != nil {
		t.Fatal(err)
	}
	c.Run("fault", "restart", "worker-1")
	expectFenced(t, c, "a")
}

// The new process cannot open the generation that it would build on.
func TestARestartedWorkerSavesAgainWhatARecoveryHasLost(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers=1", "--lease=5s"), t.Context()
	const program = `secret=$(head -c 300000 /dev/urandom | base64); echo "$secret" >file; echo started
		while :; do if [ -e ask ]; then rm ask; echo "$secret" >new; mv new told; fi; sleep 0.1; done`
	c.Run("run", "--name=a", "--interval=0", "--", "sh", "-c", program)
	c.Run("exec", "a", "--", "sh", "-c", "touch ask; while [ ! -e told ]; do sleep 0.1; done; rm told")
	addFile(c, "a", "first")
	addFile(c, "a", "second")
	var a struct{ ID string }
	c.JSON(&a, "inspect", "a")
	store := storeOf(t, c)
	for o, err := range store.List(ctx, "data/") {
		if err = errors.Join(err, store.Delete(ctx, o.Key)); err != nil {
			t.Fatal(err)
		}
	}
	c.Run("fault", "restart", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return strings.Contains(a.LastError, "not being saved: fetch") })
	if _, err := snapshot.NewRepo(store).Heads.Mark(ctx, a.ID, "recovery"); err != nil {
		t.Fatal(err)
	}
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
	c.Run("fault", "wipe", "worker-1")
	c.Run("fault", "start", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > 1 })
	got := c.Run("exec", "a", "--", "sh", "-c", "touch ask; while [ ! -e told ]; do sleep 0.1; done; cmp told file && sha1sum -c sums")
	if logs := c.Run("logs", "a"); got != "first: OK\nsecond: OK\n" || !strings.Contains(logs, "started") {
		t.Errorf("its files give %q, and its output is %q", got, logs)
	}
}

// The store and the controllers come back from one cold backup, so nobody remembers what followed it.
func TestAColdBackupOfAClusterServesOnlyAfterARecovery(t *testing.T) {
	t.Parallel()
	c, backup := localtest.Start(t, "--workers=1"), filepath.Join(t.TempDir(), "nodes")
	nodes := filepath.Join(c.Dir, "nodes")
	copyDir := func(from, to string) {
		if out, err := exec.Command("sh", "-ec", `rm -rf "$1"; cp -a "$0" "$1"`, from, to).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
	}
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	addFile(c, "a", "first")
	tenant := c.Tenant("revoked")
	c.Run("down")
	copyDir(nodes, backup)
	c.Up()
	lost := addFile(c, "a", "second")
	var tokens []struct{ ID string }
	c.JSON(&tokens, "token", "ls", "--tenant", "revoked")
	c.Run("token", "revoke", tokens[0].ID)
	c.Run("down")
	copyDir(backup, nodes)

	if _, err := c.Try("up"); err == nil || !strings.Contains(err.Error(), "stet node recover") {
		t.Fatalf("up gives %v", err)
	}
	const forgotten = 2_100_000_000 // An earlier recovery's epoch, which no clock passes.
	notes := filepath.Join(c.Dir, "recovered.json")
	if err := os.WriteFile(notes, fmt.Appendf(nil, `{"Epoch":%d}`, forgotten), 0o600); err != nil {
		t.Fatal(err)
	}
	c.Eventually(func() error { _, err := c.Try("node", "recover", "--accept-loss"); return err })
	c.Up()
	var noted heads.Numbers
	data, err := os.ReadFile(notes)
	if err := errors.Join(err, json.Unmarshal(data, &noted)); err != nil || noted.Epoch <= forgotten || c.Inspect("a").Epoch < noted.Epoch {
		t.Errorf("the recovery has noted %+v, and the actor is %+v: %v", noted, c.Inspect("a"), err)
	}
	if out := c.Run("inspect", "a"); !strings.Contains(out, "Last loss") || c.Checkpoint("a") <= lost {
		t.Errorf("after generation %d was lost:\n%s", lost, out)
	}
	expectFenced(t, c, "a")
	if _, err := tenant.Try("ls"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a token that was revoked after the backup: %v", err)
	}
}

// The store's machines come back with their marks and anchors, so only the index or the worker can tell.
func TestSnapshotsOfAllStoreMachinesServeOnlyAfterARecovery(t *testing.T) {
	t.Parallel()
	t.Run("with the worker's", func(t *testing.T) { putSnapshotsBack(t, "", "store-?", "worker-1/store-pulse") })
	t.Run("with the controllers'", func(t *testing.T) { putSnapshotsBack(t, "", "store-? controller-?", "") })
	t.Run("with older ones of the controllers", func(t *testing.T) { putSnapshotsBack(t, "controller-?", "store-?", "") })
}

// putSnapshotsBack takes patterns in the nodes' directory: of what goes back further, what goes back, and what is lost.
func putSnapshotsBack(t *testing.T, further, back, gone string) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	inNodes := func(script string) { inDir(t, c, "cd nodes; "+script, back, gone, further) }
	if inNodes("mkdir ../old"); further != "" {
		c.Run("down")
		inNodes("cp -a $3 ../old")
		c.Up()
	}
	c.Run("run", "--name=a", "--interval=0", "--", "sleep", "infinity")
	addFile(c, "a", "first")
	tenant := c.Tenant("revoked")
	c.Run("down")
	inNodes(`cp -a stet-anchors $1 ../old; for n in store-?; do ln -f $n/mark ../old/$n/mark; done`)
	c.Up()
	lost := addFile(c, "a", "second")
	var tokens []struct{ ID string }
	c.JSON(&tokens, "token", "ls", "--tenant", "revoked")
	c.Run("token", "revoke", tokens[0].ID)
	store, pulses := storeOf(t, c), map[string]bool{}
	c.Eventually(func() error { // The second is new, and the third comes once the index has that.
		pulse, _, err := store.Get(t.Context(), recovery.PulseKey)
		if err != nil {
			return err
		} else if pulses[string(pulse)] = true; len(pulses) < 3 {
			return errors.New("the pulse stands still")
		}
		return nil
	})
	receipts := map[string]bool{}
	c.Eventually(func() error {
		receipt, err := os.ReadFile(filepath.Join(c.Dir, "nodes", "worker-1", "store-pulse"))
		if receipts[string(receipt)] = true; len(receipts) < 2 {
			return errors.Join(errors.New("the worker notes no new pulse"), err)
		}
		return nil
	})
	c.Run("down", "--no-save")
	inNodes(`rm -rf stet-anchors $1 $2 $3; mv ../old/* .`)

	if _, err := c.Try("up"); err == nil || !strings.Contains(err.Error(), "stet node recover") {
		t.Fatalf("up gives %v", err)
	}
	c.Eventually(func() error { _, err := c.Try("node", "recover", "--accept-loss"); return err })
	c.Up()
	if out := c.Run("inspect", "a"); !strings.Contains(out, "Last loss") || c.Checkpoint("a") <= lost {
		t.Errorf("after generation %d was lost:\n%s", lost, out)
	}
	expectFenced(t, c, "a")
	if _, err := tenant.Try("ls"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("a token that was revoked after the snapshots: %v", err)
	}
}

func TestUpLeavesTheNodesRunningForAnOperatorToVouch(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("down")
	for _, lost := range []string{"store-3", "stet-anchors"} {
		if err := os.RemoveAll(filepath.Join(c.Dir, "nodes", lost)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := c.Try("up"); err == nil || !strings.Contains(err.Error(), "The nodes stay up") {
		t.Fatalf("up gives %v", err)
	}
	c.Run("node", "recover", "--vouch")
	c.Up()
}

// The actor has freed blocks of its image, and then loses every generation that says so.
func TestARestartedWorkerSavesAnImagesActorAgain(t *testing.T) {
	t.Parallel()
	c, ctx := localtest.Start(t, "--workers=2"), t.Context()
	archive := filepath.Join(t.TempDir(), "image.tar")
	layer := append(imagetest.Programs(t, "sleep", "sh", "dd", "sha1sum", "sync", "rm"),
		imagetest.File("zeroed", strings.Repeat("z", 4<<20)), imagetest.File("removed", strings.Repeat("r", 4<<20)), imagetest.File("kept", strings.Repeat("k", 4<<20)))
	source := imagetest.New(t, oci.Config{Cmd: []string{"sleep", "infinity"}, Env: []string{"PATH=/bin"}}, layer)
	if err := tarball.WriteToFile(archive, name.MustParseReference("test"), source); err != nil {
		t.Fatal(err)
	}
	c.Run("run", "--name=a", "--node=worker-1", "--interval=0", "--image", archive)
	const sums = "sha1sum /zeroed /kept /new"
	want := c.Run("exec", "a", "--", "sh", "-ec", "dd if=/dev/zero of=/zeroed bs=1M count=3 conv=notrunc status=none; rm /removed; echo new >/new; sync; "+sums)
	c.Checkpoint("a")
	var a struct{ ID string }
	c.JSON(&a, "inspect", "a")
	store := storeOf(t, c)
	h, err := snapshot.NewRepo(store).Heads.Mark(ctx, a.ID, "recovery")
	if err = errors.Join(err, store.Delete(ctx, h.Latest().Manifest.Key)); err != nil {
		t.Fatal(err)
	}
	c.CrashWorker("worker-1")
	c.Eventually(func() error { _, err := c.Try("checkpoint", "a"); return err })
	if now := c.Inspect("a"); now.Epoch != h.Epoch {
		t.Fatalf("it is another instance: %+v", now)
	}
	c.Run("fault", "wipe", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Epoch > h.Epoch })
	if got := c.Run("exec", "a", "--", "sh", "-c", sums); got != want {
		t.Errorf("its files were\n%sand are\n%s", want, got)
	}
}
