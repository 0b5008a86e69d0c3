package nest_test

import (
	"testing"

	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/fds"
)

func TestMain(m *testing.M) {
	engine.CrossCheck = true
	enginetest.Main(m)
}

func newActor(t testing.TB) *enginetest.Actor {
	t.Helper()
	if err := engine.CanNest(); err != nil {
		t.Skip(err)
	}
	return enginetest.New(t)
}

// withRealTmpfs returns an actor in a cluster whose workers mount no directory of the volume in place of a tmpfs.
func withRealTmpfs(t testing.TB) *enginetest.Actor {
	t.Helper()
	a := newActor(t)
	a.Detach()
	a.Version = version.TmpfsOnVolume - 1
	a.Attach()
	return a
}

// run runs the tests of a C file, as root and as another user.
func run(t *testing.T, file string, names ...string) {
	t.Parallel()
	runIn(t, newActor, file, names)
}

// runWithEachTmpfs does so with both kinds.
func runWithEachTmpfs(t *testing.T, file string, names ...string) {
	t.Parallel()
	runIn(t, newActor, file, names)
	t.Run("real", func(t *testing.T) { t.Parallel(); runIn(t, withRealTmpfs, file, names) })
}

func runIn(t *testing.T, newActor func(testing.TB) *enginetest.Actor, file string, names []string) {
	program := enginetest.CompileC(t, "testdata/"+file+".c")
	for _, name := range names {
		for _, user := range []string{"0", "1000"} {
			t.Run(name+"/"+user, func(t *testing.T) {
				t.Parallel()
				a := newActor(t)
				a.Install("/app/"+file, program)
				a.Start("/app/"+file, name, user).Serve()
			})
		}
	}
}

func TestProcesses(t *testing.T) {
	run(t, "processes", "users", "unmapped", "pids", "job", "ended", "signals", "ipc", "zygote", "shut_out", "fleeting", "split", "left_behind", "overtaken", "settings",
		"undumpable")
}

func TestMounts(t *testing.T) {
	runWithEachTmpfs(t, "mounts", "binds", "locks", "tmpfs", "quiet", "listed", "upgraded", "covered", "detached", "terminals", "dead", "pinned", "unavailable",
		"crowded")
}

func TestProcs(t *testing.T) {
	run(t, "procs", "own", "copied", "unmounted", "nested", "masked", "held")
}

func TestNetwork(t *testing.T) { run(t, "network", "sockets", "unavailable") }

func TestLandlock(t *testing.T) {
	if err := engine.CanLandlock(); err != nil {
		t.Skip(err)
	}
	run(t, "landlock", "rules", "family", "nested", "inspector")
}

func TestDebuggers(t *testing.T) {
	if err := engine.CanLandlock(); err != nil {
		t.Skip(err)
	}
	run(t, "debuggers", "landlocked", "entered", "no_signals", "idle_register", "other_user", "queued_signals", "full_queue", "full_queue_unseen")
}

func TestLostRights(t *testing.T) {
	if err := engine.CanLandlock(); err != nil {
		t.Skip(err)
	}
	run(t, "rights", "read_only", "own_terminal", "ipc", "lease", "client", "closed_root", "loopback_down", "long_queue",
		"rule_on_socket", "queues", "orphan", "nested_orphan", "owners", "late_listener", "idle_policy", "unmapped_file_ids",
		"outside_socket", "high_ports", "own_ioctl", "left_semaphore", "low_limits", "gone_clients", "queue_limits", "limits_put_back")
}

func TestALongQueueThatVersion6SavedIsRestored(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start("unshare", "-Urn", "python3", "-uc", `from socket import *
def limit(n):
    with open("/proc/sys/net/unix/max_dgram_qlen", "w") as f: f.write(n)
limit("100"); s = socket(AF_UNIX, SOCK_DGRAM); s.bind("\0log"); limit("10")
for i in range(25): socket(AF_UNIX, SOCK_DGRAM).sendto(bytes([i]), "\0log")
input("ready")
assert [s.recv(1)[0] for _ in range(25)] == list(range(25))`)
	out.Expect("ready")
	a.Hold()
	enginetest.Rewrite(a, "Descriptors", func(s *fds.State) {
		for _, u := range s.Sockets.Unix {
			u.QueueLimit = nil
		}
	})
	a.Failover()
	out.Send("\n")
	out.Succeed()
}

func TestFiles(t *testing.T) {
	runWithEachTmpfs(t, "files", "replaced_mount", "holes", "reserved", "linkable", "replaced", "watched", "linked_socket", "listed_socket", "zombies_mounts",
		"deep_mount", "places", "privileged")
}
