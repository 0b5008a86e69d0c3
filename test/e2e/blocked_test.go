package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// metric returns the value of the first series on a node that begins with prefix.
func metric(t *testing.T, c *localtest.Cluster, node, prefix string) float64 {
	t.Helper()
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(prefix) + `\S* (\S+)$`).FindStringSubmatch(c.Run("node", "metrics", node))
	if match == nil {
		t.Fatalf("%s has no metric %s", node, prefix)
	}
	value, err := strconv.ParseFloat(match[1], 64)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

// The program has an O_PATH descriptor of an eventfd, which cannot be saved, for as long as the file
// called block exists. It counts in memory, and tells the count and its state in a file.
const blocker = `
import os, time
event, held, count = os.eventfd(0), None, 0
while True:
    blocked = os.path.exists("block")
    if blocked and not held:
        held = os.open(f"/proc/self/fd/{event}", os.O_PATH)
    elif held and not blocked:
        held = os.close(held)
    count += 1
    print(count)
    with open("new", "w") as f:
        f.write("held" if held else "free")
    os.rename("new", "state")
    time.sleep(0.02)
`

func TestStateThatCannotBeSavedShowsEverywhereUntilItGoes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "200ms", "--", "python3", "-u", "-c", blocker)
	change := func(command, state string) {
		c.Run("exec", "a", "--", "sh", "-c", command+" block; until grep -qs "+state+" state; do sleep 0.02; done")
	}
	of := func(name string) float64 { return metric(t, c, "worker-1", "stet_actor_"+name+`{actor="a"`) }
	shows := func(want bool, args ...string) {
		t.Helper()
		if out := c.Run(args...); strings.Contains(out, "without a path") != want {
			t.Errorf("%v says:\n%s", args, out)
		}
	}
	c.Checkpoint("a")

	change("touch", "held")
	// A routine checkpoint finds it, with nobody asking for one.
	before := c.Await("a", func(a localtest.Actor) bool { return a.LastError != "" })
	shows(true, "ls")
	shows(true, "inspect", "a")
	shows(true, "events", "a")
	age := of("checkpoint_age_seconds")
	if of("checkpoint_blocked") != 1 || of("checkpoint_failures_total") < 1 {
		t.Errorf("the metrics hide it:\n%s", c.Run("node", "metrics", "worker-1"))
	}
	for _, verb := range []string{"checkpoint", "move", "suspend"} {
		if _, err := c.Try(verb, "a"); err == nil || !strings.Contains(err.Error(), "without a path") {
			t.Errorf("%s: got %v, want a refusal that names the descriptor", verb, err)
		}
	}
	if now := c.Inspect("a"); now.State != "running" || now.Epoch != before.Epoch || now.Generation != before.Generation || of("checkpoint_age_seconds") <= age {
		t.Errorf("it went from %+v to %+v", before, now)
	}

	change("rm", "free")
	c.Await("a", func(a localtest.Actor) bool { return a.LastError == "" && a.Generation > before.Generation })
	shows(false, "ls")
	shows(false, "inspect", "a")
	if of("checkpoint_blocked") != 0 || of("generation") <= float64(before.Generation) {
		t.Errorf("the metrics still show it:\n%s", c.Run("node", "metrics", "worker-1"))
	}
	c.Run("move", "a")
	for i, line := range strings.Fields(c.Run("logs", "a")) {
		if line != fmt.Sprint(i+1) {
			t.Fatalf("line %d is %q", i+1, line)
		}
	}
}

func TestAMonitorReadsEveryRolesMetricsAndNothingElse(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	bundle := filepath.Join(t.TempDir(), "monitor.yaml")
	c.Run("issue", "monitor", "m", "--file", bundle)
	says := func(want string, args ...string) {
		t.Helper()
		cmd := c.Command(t.Context(), args...)
		cmd.Env = append(cmd.Env, "STET_CONFIG="+bundle)
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), want) {
			t.Errorf("%v: want %q in:\n%s", args, want, out)
		}
	}
	for node, want := range map[string]string{
		"controller-2": "stet_controller_has_leader 1", "store-1": "stet_store_missing_blobs 0",
		"gateway-1": "stet_gateway_routes 0", "worker-1": "stet_worker_pause_seconds_count 0",
	} {
		says(want, "node", "metrics", node)
		says("is healthy", "node", "health", node)
		says("may not call", "node", "profile", node, "heap")
		if profile := c.Run("node", "profile", node, "heap"); !strings.HasPrefix(profile, "\x1f\x8b") {
			t.Errorf("the profile of %s is %.80q", node, profile)
		}
	}
	c.Run("fault", "isolate", "worker-1", "--from", "store")
	c.Eventually(func() error {
		if _, err := c.Try("node", "health", "worker-1"); err == nil || !strings.Contains(err.Error(), "cannot reach the store") {
			return fmt.Errorf("the worker's health: %v", err) //nolint:errorlint // It may be nil.
		}
		return nil
	})
	says("may not call", "ls")
	says("may not call", "status")
	says("may not call", "node", "rm", "store-1")
}

// The files are written some generations earlier, so that a restore leaves them to the background. It may still outrun the fault.
func TestFilesCanBeReadAlthoughTheirWorkerLosesTheStoreAsTheyLoad(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "sleep", "infinity")
	want := c.Run("exec", "a", "--", "sh", "-c", "head -c 200M /dev/urandom | tee data | cksum")
	for range 9 {
		c.Checkpoint("a")
	}
	c.Run("fork", "a", "b")
	node := c.Inspect("b").Node
	c.Run("fault", "isolate", node, "--from", "store")
	c.Eventually(func() error { // A command that the failover catches is undone.
		got, err := c.Try("exec", "b", "--", "sh", "-c", "cksum <data")
		if err == nil && got != want {
			t.Fatalf("the file has the sum %q, not %q", got, want)
		}
		return err
	})
	now := c.Inspect("b")
	t.Logf("it was read on %s in epoch %d, and %s is cut off", now.Node, now.Epoch, node)
}

func TestAnActorThatCannotBeSavedLeavesTheBufferToItsNeighbours(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--", "python3", "-uc", `import os, time, zlib
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.05)
unsavable = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
heap = os.urandom(64 << 20)
before = zlib.crc32(heap)
print("filled")
wait_for("close")
os.close(unsavable)
print("closed")
wait_for("check")
print("whole" if zlib.crc32(heap) == before else "damaged")
wait_for("end")`)
	awaitLine := func(line string) {
		c.Eventually(func() error {
			if logs := c.Run("logs", "a"); !strings.Contains(logs, line) {
				return fmt.Errorf("it has printed %q", logs)
			}
			return nil
		})
	}
	awaitLine("filled")
	if _, err := c.Try("checkpoint", "a"); err == nil {
		t.Fatal("it was saved")
	}
	c.Eventually(func() error {
		if held := metric(t, c, "worker-1", "stet_actor_staged_bytes"); held > 32<<20 {
			return fmt.Errorf("its stage holds %v bytes of memory", held)
		}
		return nil
	})
	c.Run("exec", "a", "--", "touch", "close")
	awaitLine("closed")
	c.Run("move", "a")
	c.Run("exec", "a", "--", "touch", "check")
	awaitLine("whole")
}

// The program counts in memory and in a file. One obstacle is refused at once, and the other is tried for longer than a forced drain waits.
func TestAForcedDrainKeepsTheFilesOfAnActorThatCannotBeSaved(t *testing.T) {
	t.Parallel()
	const program = `import os, socket, sys, time
count, held = 0, None
while True:
    if os.path.exists("block") and not held:
        if sys.argv[1] == "refused":
            held = os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
        else:
            held = socket.socket(type=socket.SOCK_DGRAM)
            held.sendto(b"half", socket.MSG_MORE, ("127.0.0.1", 9))
        open("held", "w").write("held")
    count += 1
    with open("count", "a") as f:
        f.write(".")
        assert f.tell() == count
    time.sleep(0.05)`
	c := localtest.Start(t, "--workers", "2")
	for _, name := range []string{"refused", "busy"} {
		c.Run("run", "--name", name, "--node", "worker-1", "--", "python3", "-c", program, name)
		c.Checkpoint(name)
	}
	c.Run("fork", "refused", "fork", "--node", "worker-1")
	c.Run("run", "--name", "unsaved", "--node", "worker-1", "--interval", "0", "--", "sh", "-c", `[ ! -e held ] || exec sleep infinity; exec python3 -c "$0" refused`, program)
	names := []string{"refused", "busy", "fork", "unsaved"}
	for _, name := range names {
		c.Run("exec", name, "--", "sh", "-c", "touch block; until [ -e held ]; do sleep 0.02; done")
		c.Run("exec", name, "--", "sh", "-c", "echo work >note") // No cut holds this command.
	}
	_, err := c.Try("node", "drain", "worker-1", "--timeout", "100ms", "--force")
	if err == nil {
		t.Fatal("the drain tells of no loss")
	}
	for _, name := range names {
		c.Await(name, func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
		kept := name
		if name != "unsaved" {
			told := regexp.MustCompile(name + ` lost its instance[^;\n]* generation (\d+) keeps its last files`).FindStringSubmatch(err.Error())
			if told == nil {
				t.Fatalf("the drain does not tell where the files of %s are: %v", name, err)
			}
			const goesOn = "size=$(wc -c <count) && until [ $(wc -c <count) -gt $size ]; do sleep 0.02; done; ls"
			if files := c.Run("exec", name, "--", "sh", "-c", goesOn); strings.Contains(files, "note") {
				t.Errorf("%s has gone back, and has the files %q:\n%s", name, files, c.Run("events", name))
			}
			kept += "-files"
			c.Run("fork", name, kept, "--generation", told[1], "--suspended")
		}
		note := filepath.Join(t.TempDir(), "note")
		c.Run("cp", kept+":note", note)
		if text, _ := os.ReadFile(note); string(text) != "work\n" {
			t.Errorf("the files of %s have %q", name, text)
		}
		c.Run("fsck", name)
	}

	// No process of that actor has been saved yet, so it has nothing to go back to at a second drain either.
	c.Run("rm", "refused", "busy", "fork")
	c.Run("exec", "unsaved", "--", "python3", "-c", `import os, signal
os.open(f"/proc/self/fd/{os.eventfd(0)}", os.O_PATH)
open("later", "w").write("work")
if not os.fork(): os.closerange(0, 3); signal.pause()`)
	c.Run("node", "uncordon", "worker-1")
	expectRefusal(t, c, "starts again on its last files", "node", "drain", "worker-2", "--timeout", "100ms", "--force")
	c.Await("unsaved", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-1" })
	c.Run("exec", "unsaved", "--", "test", "-s", "later")
}
