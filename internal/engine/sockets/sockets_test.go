package sockets_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/sockets"
	"github.com/stet-run/stet/internal/node/network"
)

func TestMain(m *testing.M) { enginetest.Main(m) }

// programs holds each C file once it has been compiled.
var programs sync.Map

func start(t testing.TB, program string, args ...string) (*enginetest.Actor, *enginetest.Output) {
	t.Helper()
	compile, _ := programs.LoadOrStore(program, sync.OnceValue(func() []byte {
		return enginetest.CompileC(t, "testdata/"+program+".c")
	}))
	a := enginetest.New(t)
	a.Install("/app/"+program, compile.(func() []byte)())
	return a, a.Start(append([]string{"/app/" + program}, args...)...)
}

// checkBoth has a scene that waits at its last hold make its checks three times:
// after cuts alone, after a restore, and after a restore of that restore.
func checkBoth(a *enginetest.Actor, out *enginetest.Output, beforeOriginal func()) {
	a.Cut()
	a.Cut()
	if beforeOriginal != nil {
		beforeOriginal()
	}
	out.Send("original\n")
	out.Succeed()
	a.Failover()
	a.Cut()
	out.Send("restored\n")
	out.Succeed()
	a.Failover()
	out.Send("restored\n")
	out.Succeed()
}

func TestHalfADatagramIsAnObstacle(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "half_a_datagram")
	out.Expect("ready")
	if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !obstacle.In(err) || !strings.Contains(err.Error(), "half-written") {
		t.Fatalf("the cut gave %v", err)
	}
}

func TestScenes(t *testing.T) {
	holds := map[string]int{
		"unix/unaccepted_bytes": 2, "unix/own_peeks": 2, "unix/last_rights": 2, "unix/released_mark": 2,
		"unix/empty_datagram": 3, "unix/empty_in_flight": 3, "unix/deleted_names": 2, "inet/unaccepted_urgent": 2,
	}
	for program, scenes := range map[string]string{
		"unix": "full_stream boundaries peek_offset names accept_queue senders credentials in_flight closed_peers " +
			"unaccepted_bytes unaccepted_kinds unaccepted_pipes own_peeks last_rights released_mark empty_datagram empty_in_flight deleted_names peer_groups file_numbers",
		"inet": "families full_buffers large_backlog corked closing unconnected accept_queue shared_port shared_queues " +
			"options datagrams multicast netlink unaccepted_bytes unaccepted_shared empty_udp closed_sender " +
			"netlink_answers netlink_overrun urgent unaccepted_urgent fast_open unqueued unread_errors group_datagrams joined_datagrams orphans",
		"ports": "session_socket early_datagram crossed_datagrams older_server reserved_port automatic_address refused_address " +
			"unroutable_sharer address_without_port refused_port_taken",
	} {
		for scene := range strings.FieldsSeq(scenes) {
			t.Run(program+"/"+scene, func(t *testing.T) {
				t.Parallel()
				a, out := start(t, program, scene)
				out.Expect("ready")
				for held := 1; held < max(holds[program+"/"+scene], 1); held++ {
					a.Cut()
					a.Move()
					out.Send("\n")
					out.ExpectCount("ready", held+1)
				}
				checkBoth(a, out, nil)
			})
		}
	}
}

// Where the kernel's memory cannot be read, bytes that no call shows fail the cut by name, while they are hidden.
func TestHiddenBytes(t *testing.T) {
	sockets.HideKernel(t)
	for _, c := range []struct{ program, scene, want string }{
		{"unix", "unaccepted_bytes", "yet to accept"},
		{"unix", "own_peeks", "SO_PEEK_OFF"},
		{"unix", "released_mark", "empty datagram"},
		{"unix", "last_rights", "descriptors in an empty packet"},
	} {
		t.Run(c.program+"/"+c.scene, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, c.program, c.scene)
			out.Expect("ready")
			if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); !obstacle.In(err) || !strings.Contains(err.Error(), c.want) {
				t.Fatalf("got %v, want a passing obstacle that says %q", err, c.want)
			}
			out.Send("\n")
			out.ExpectCount("ready", 2)
			checkBoth(a, out, nil)
		})
	}
}

// Linux shows an empty datagram behind others only once. No later cut may drop it, even a new worker's.
func TestEmptyDatagramIsNotLost(t *testing.T) {
	sockets.HideKernel(t)
	for _, scene := range []string{"empty_datagram", "empty_in_flight"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, "unix", scene)
			out.Expect("ready")
			a.Cut()
			a.Detach()
			a.Attach()
			if _, err := a.Tree.Cut(t.Context(), engine.CutOptions{}); err == nil || !strings.Contains(err.Error(), "empty datagram") {
				t.Fatalf("got %v, want a cut that fails by name", err)
			}
			a.Failover()
			a.Cut()
			out.Send("\n")
			out.ExpectCount("ready", 2)
			a.Cut()
			out.Send("\n")
			out.ExpectCount("ready", 3)
			checkBoth(a, out, nil)
		})
	}
}

// The mark of a closed socket does not hold up the cuts of a new one.
func TestMarkIsNotInherited(t *testing.T) {
	sockets.HideKernel(t)
	a, out := start(t, "unix", "inherited_mark")
	out.Expect("ready")
	a.Cut()
	out.Send("\n")
	out.ExpectCount("ready", 2)
	checkBoth(a, out, nil)
}

func TestInsideLoadDoesNotStarveCuts(t *testing.T) {
	for _, scene := range []string{"own_clients", "one_process"} {
		t.Run(scene, func(t *testing.T) {
			t.Parallel()
			a, out := start(t, "inet", scene)
			out.Expect("ready")
			for range 5 {
				a.Cut()
				a.Move()
			}
			checkBoth(a, out, nil)
		})
	}
}

func netNS(t testing.TB, a *enginetest.Actor) *os.File {
	t.Helper()
	ns, err := a.Sandbox.NetNS()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { ns.Close() })
	return ns
}

// dial connects to the scene's port as a worker's proxy does.
func dial(t testing.TB, ns *os.File) net.Conn {
	t.Helper()
	conn, err := network.Dial(t.Context(), ns, 7000)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestOutsideConnectionsAreReset(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "outside")
	out.Expect("listening")
	ns := netNS(t, a)
	open := dial(t, ns)
	dial(t, ns).Close()
	fmt.Fprint(dial(t, ns), "a request that waits")
	out.Expect("ready")
	checkBoth(a, out, func() { fmt.Fprint(open, "x") })
}

// A carried connection has its unread bytes after the move's own restore, and is reset after any other.
func TestOnlyOneRestoreGetsACarriedConnection(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "carried")
	out.Expect("listening")
	conn := dial(t, netNS(t, a))
	fmt.Fprint(conn, "unread")
	out.Expect("ready")
	own, err := conn.(*net.TCPConn).File()
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	a.Tree.Carry(&sockets.Carry{Relayed: []sockets.End{{FD: int(own.Fd()), Note: []byte("note")}}})
	a.Hold()

	a.Reboot()
	a.Tree.Receive(t.Context(), false)
	if err := a.Tree.Restore(t.Context(), a.Last.State, a.Store); err != nil {
		t.Fatal(err)
	}
	ends := a.Tree.Arrived()
	if len(ends) != 1 || string(ends[0].Note) != "note" {
		t.Fatalf("got the ends %v, want the one with its note", ends)
	}
	arrived := os.NewFile(uintptr(ends[0].FD), "arrived")
	defer arrived.Close()
	if err := a.Tree.Resume(); err != nil {
		t.Fatal(err)
	}
	out.Send("original\n")
	if got, err := io.ReadAll(arrived); string(got) != "said unread" || err != nil {
		t.Errorf("got %q and %v, want what the program wrote before the cut and after it", got, err)
	}

	a.Failover()
	out.Send("restored\n")
	out.Succeed()
}

func echo(t testing.TB, ns *os.File, text string, wait bool) error {
	conn, err := network.Dial(t.Context(), ns, 7000)
	if err != nil {
		return err
	}
	defer conn.Close()
	if _, err := io.WriteString(conn, text); err != nil || !wait {
		return err
	}
	got, err := io.ReadAll(conn)
	if err == nil && string(got) != text {
		err = fmt.Errorf("sent %q, got %q", text, got)
	}
	return err
}

// A server whose accept queue is never empty is cut all the same, and its clients see nothing.
func TestOutsideLoadDoesNotStarveCuts(t *testing.T) {
	t.Parallel()
	a, out := start(t, "inet", "server")
	out.Expect("listening")
	ns, stop := netNS(t, a), make(chan struct{})
	var clients sync.WaitGroup
	finish := sync.OnceFunc(func() { close(stop); clients.Wait() })
	defer finish()
	for i := range 8 {
		clients.Go(func() {
			for n := 0; ; n++ {
				if err := echo(t, ns, fmt.Sprint(i, n), n%3 != 0); err != nil { // some hang up early
					t.Error(err)
					return
				}
				select {
				case <-stop:
					return
				default:
				}
			}
		})
	}
	for range 30 {
		a.Cut()
	}
	finish()
	a.Failover()
	if err := echo(t, netNS(t, a), "again", true); err != nil {
		t.Fatal(err)
	}
}

func TestTrafficSurvives(t *testing.T) {
	for seed := range 2 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a, out := start(t, "traffic", fmt.Sprint(seed))
			for round := range 5 {
				out.ExpectCount("ready", round+1)
				for range 8 {
					a.Cut()
				}
				a.Failover()
				out.Send("\n")
			}
			out.ExpectCount("ready", 6)
		})
	}
}
