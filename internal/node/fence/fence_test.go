package fence

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
	"github.com/stet-run/stet/internal/node/network"
	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

const (
	patience = 20 * time.Second
	short    = 300 * time.Millisecond
)

func TestMain(m *testing.M) { enginetest.Main(m) }

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for end := time.Now().Add(patience); !holds(); time.Sleep(200 * time.Microsecond) {
		if time.Now().After(end) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// A rig is a fence and one actor: a sleeping process and a network namespace.
type rig struct {
	*Fence
	t           testing.TB
	dir, cgroup string
	world       *nt.World
	node        *network.Node
	ns          *os.File
	link        *network.Link
	sleeper     *exec.Cmd
}

var service = netip.AddrPortFrom(nt.Public, 7)

func newRig(t testing.TB) *rig {
	r := &rig{t: t, dir: t.TempDir(), world: nt.NewWorld(t), ns: nt.Namespace(t)}
	r.node = r.world.Node(t)
	nt.Echo(t, r.world.Outside, service)
	var err error
	r.link, err = r.node.Connect("a", r.ns)
	must(t, err)

	own, err := os.ReadFile("/proc/self/cgroup")
	must(t, err)
	_, path, _ := strings.Cut(string(own), "0::")
	mount := "/sys/fs/cgroup"
	if unix.Access(mount+"/unified", unix.F_OK) == nil {
		mount += "/unified"
	}
	r.cgroup, err = os.MkdirTemp(filepath.Join(mount, strings.TrimSpace(path)), "stet-fence-test")
	must(t, err)
	group, err := os.Open(r.cgroup)
	must(t, err)
	defer group.Close()
	r.sleeper = exec.Command("sleep", "600")
	r.sleeper.SysProcAttr = &syscall.SysProcAttr{UseCgroupFD: true, CgroupFD: int(group.Fd())}
	must(t, r.sleeper.Start())
	t.Cleanup(r.endActor)

	r.open()
	t.Cleanup(func() { _ = errors.Join(r.Release("a"), r.Close()) })
	return r
}

func (r *rig) endActor() {
	_ = errors.Join(r.sleeper.Process.Kill(), r.sleeper.Wait(), os.Remove(r.cgroup))
}

func (r *rig) open() {
	var err error
	r.Fence, err = Open(r.dir)
	must(r.t, err)
}

// admit puts the actor under a lease that lasts d.
func (r *rig) admit(lease string, d time.Duration) time.Duration {
	deadline := Now() + d
	must(r.t, errors.Join(r.Extend(lease, deadline), r.Admit("a", r.cgroup, r.link, lease)))
	return deadline
}

func (r *rig) frozen() bool {
	events, err := os.ReadFile(filepath.Join(r.cgroup, "cgroup.events"))
	must(r.t, err)
	return strings.Contains(string(events), "frozen 1")
}

func (r *rig) wantRunning() {
	r.t.Helper()
	eventually(r.t, "the actor runs", func() bool { return !r.frozen() })
	must(r.t, nt.Reach(r.ns, "tcp", service, 10, patience))
}

func (r *rig) wantSilent() {
	r.t.Helper()
	if nt.Reach(r.ns, "udp", service, 10, short) == nil {
		r.t.Fatal("a fenced actor reached the outside")
	}
}

func (r *rig) wantFenced() {
	r.t.Helper()
	eventually(r.t, "the actor is frozen", r.frozen)
	r.wantSilent()
}

func (r *rig) onDuty() (*os.Process, chan struct{}) {
	r.watchdog.mu.Lock()
	defer r.watchdog.mu.Unlock()
	return r.watchdog.process, r.watchdog.exited
}

func wantClosed(t *testing.T, c chan struct{}) {
	t.Helper()
	select {
	case <-c:
	case <-time.After(patience):
		t.Fatal("the watchdog is still there")
	}
}

func TestAnActorRunsOnlyWhileItsOwnLeaseLasts(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.wantSilent()
	must(t, r.Admit("a", r.cgroup, r.link, "unknown"))
	r.wantFenced()

	deadline := r.admit("one", short)
	time.Sleep(deadline - Now())
	r.wantFenced()
	must(t, r.Extend("two", Now()+time.Hour))
	r.wantFenced()

	must(t, r.Extend("one", Now()+time.Hour))
	r.wantRunning()
	must(t, r.Extend("one", Now()-time.Second))
	must(t, r.watchdog.sync())
	r.wantRunning()

	r.admit("late", -time.Second)
	r.wantFenced()
	must(t, r.Admit("a", r.cgroup, r.link, "two"))
	r.wantRunning()
	must(t, r.Release("a"))
	r.wantSilent()
}

func TestAReprieveHoldsUntilTheNextAdmission(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.admit("over", -time.Second)
	r.wantFenced()
	until := Now() + time.Hour
	must(t, errors.Join(r.Reprieve("a", until), r.Reprieve("a", 1), r.Reprieve("gone", until)))
	r.wantRunning()
	if a, gone := r.Deadline("a"), r.Deadline("gone"); a != until || gone != 0 {
		t.Fatalf("the deadlines are %v and %v, and should be %v and 0", a, gone, until)
	}
	must(t, r.Admit("a", r.cgroup, r.link, "over"))
	r.wantFenced()
}

func TestTheFenceLetsNothingPastAMissingFirewall(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.admit("one", time.Hour)
	r.wantRunning()
	sink := nt.ListenPacket(t, r.world.Host, ":9")
	must(t, errors.Join(r.node.Close(), network.Enter(r.world.Host, func() error {
		conn := new(nftables.Conn)
		conn.FlushRuleset()
		return conn.Flush()
	})))
	_, err := nt.ListenPacket(t, r.ns, ":0").WriteTo([]byte("x"), &net.UDPAddr{IP: nt.Host.AsSlice(), Port: 9})
	must(t, errors.Join(err, sink.SetDeadline(time.Now().Add(short))))
	if _, _, err := sink.ReadFrom(make([]byte, 1)); err == nil {
		t.Error("an actor has reached its host")
	}

	// The next worker opens a link that it only forwards, too.
	link := r.world.Node(t).Links("a")["a"]
	must(t, r.AdmitLink("a", link, "one"))
	must(t, nt.Reach(r.ns, "tcp", service, 10, patience))
}

// Promise 6, with neither the worker nor the watchdog able to act.
func TestNoPacketLeavesAfterTheDeadline(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	sink := nt.ListenPacket(t, r.world.Outside, ":9")
	conn, err := network.DialFrom(t.Context(), r.ns, "udp", netip.AddrPortFrom(nt.Public, 9))
	must(t, err)
	defer conn.Close()

	deadline := r.admit("one", 3*time.Second)
	watchdog, exited := r.onDuty()
	must(t, errors.Join(r.Close(), watchdog.Kill()))
	wantClosed(t, exited)

	last := make(chan time.Duration)
	go func() {
		var sent int64
		for buf := make([]byte, 32); ; {
			n, _, err := sink.ReadFrom(buf)
			if err != nil {
				last <- time.Duration(sent)
				return
			}
			sent, _ = strconv.ParseInt(string(buf[:n]), 10, 64)
		}
	}()
	for now := Now(); now < deadline+short; now = Now() {
		_, _ = conn.Write(strconv.AppendInt(nil, int64(now), 10))
		time.Sleep(100 * time.Microsecond)
	}
	sink.Close()
	if sent := <-last; sent == 0 || sent >= deadline {
		t.Errorf("the last packet to arrive was sent at %v; the deadline was %v", sent, deadline)
	} else {
		t.Logf("the last packet was sent %v before the deadline", deadline-sent)
	}

	// The link alone has kept the table for the next worker.
	r.open()
	r.wantFenced()
	must(t, r.Extend("one", Now()+time.Hour))
	r.wantRunning()
}

func TestTheWatchdogOutlivesItsWorker(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.admit("one", time.Second)
	_, first := r.onDuty()
	must(t, r.Close())
	r.wantFenced()

	r.open()
	wantClosed(t, first)
	r.wantFenced()
	r.admit("two", time.Hour)
	r.wantRunning()

	_, second := r.onDuty()
	must(t, r.Close())
	r.wantRunning()
	r.endActor()
	wantClosed(t, second)
}

func TestADeadOrHungWatchdogIsReplaced(t *testing.T) {
	for _, signal := range []syscall.Signal{unix.SIGKILL, unix.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.admit("one", time.Second)
			watchdog, exited := r.onDuty()
			must(t, watchdog.Signal(signal))
			r.wantFenced()
			wantClosed(t, exited)
		})
	}
}

func TestTheNextFenceFindsTheNoteAndEachActorsLease(t *testing.T) {
	r := newRig(t)
	r.admit("one", time.Hour)
	must(t, errors.Join(r.SetNote("first"), r.SetNote("last"), r.Close()))
	r.open()
	if r.Note() != "last" || !r.Admitted("a", "one") || r.Admitted("a", "two") || r.Admitted("b", "one") {
		t.Errorf("the note is %q, and the actors are %d", r.Note(), len(r.actors))
	}
	if must(t, r.SetNote(strings.Repeat("x", 2000))); r.Note() != "" {
		t.Errorf("a note that does not fit leaves %q", r.Note())
	}
}

func TestAdmitRefusesAMissingCgroup(t *testing.T) {
	if err := newRig(t).Admit("b", t.TempDir(), nil, "one"); !errors.Is(err, unix.ENOENT) {
		t.Errorf("got %v", err)
	}
}

func BenchmarkAdmit(b *testing.B) {
	r := newRig(b)
	must(b, r.Extend("one", Now()+time.Hour))
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		link, err := r.node.Connect(strconv.Itoa(i), nt.Namespace(b))
		must(b, err)
		b.StartTimer()
		must(b, r.Admit("a", r.cgroup, link, "one"))
	}
}

// BenchmarkFreeze reports the time from the deadline until the cgroup is frozen.
func BenchmarkFreeze(b *testing.B) {
	r := newRig(b)
	var late time.Duration
	for b.Loop() {
		deadline := r.admit("one", 50*time.Millisecond)
		time.Sleep(deadline - Now() - 2*time.Millisecond)
		for !r.frozen() {
			continue
		}
		late += Now() - deadline
	}
	b.ReportMetric(late.Seconds()*1000/float64(b.N), "ms-late")
}

func TestNoKeepAliveOfAFencedActorLeavesItsHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.admit("one", time.Hour)
	l := nt.Listen(t, r.world.Outside, ":8")
	near, err := network.DialFrom(t.Context(), r.ns, "tcp", netip.AddrPortFrom(nt.Public, 8))
	must(t, err)
	defer near.Close()
	far, err := l.Accept()
	must(t, err)
	defer far.Close()
	file, err := far.(*net.TCPConn).File()
	must(t, err)
	defer file.Close()
	arrived := func() uint32 {
		info, err := unix.GetsockoptTCPInfo(int(file.Fd()), unix.SOL_TCP, unix.TCP_INFO)
		must(t, err)
		return info.Segs_in
	}
	r.admit("over", -time.Second)
	before := arrived()
	must(t, near.(*net.TCPConn).SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: 1}))
	must(t, near.SetDeadline(time.Now().Add(3*patience)))
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, unix.ETIMEDOUT) || arrived() != before {
		t.Errorf("%d segments have left: %v", arrived()-before, err)
	}
}
