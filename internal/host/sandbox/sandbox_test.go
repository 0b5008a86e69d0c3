package sandbox

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/cgroup"
)

func TestWhatTheActorSees(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	c.RunDir, c.ResolvConf = t.TempDir(), []byte("nameserver 192.0.2.1\n")
	put(t, c.RunDir+"/epoch", "7\n", 0o600)
	s := run(t, c, `
		id -u; hostname; cat /etc/hostname /etc/resolv.conf /run/stet/epoch
		getent hosts actor
		ls /proc/1/fd /sys/class/net; cat /sys/class/net/lo/flags
		cut -d: -f3 /proc/1/cgroup | sort -u
		grep -E 'Umask|CapAmb|CapInh|NoNewPrivs' /proc/1/status
		ls -A /.stet /dev; stat -c %a / /tmp /dev/shm
		for dir in /dev /run/stet /sys /.stet; do touch $dir/new 2>/dev/null && echo wrote to $dir; done
		for dir in /run /var /var/lib /.stet /usr; do mv -T $dir $dir.moved 2>/dev/null && echo moved $dir; done
		mknod /tmp/disk b 7 0 2>/dev/null && echo made a device
		echo 'int main() { return 3; }' >a.c; gcc a.c; ./a.out; echo $?`, `
		0 actor actor nameserver 192.0.2.1 7
		127.0.1.1 actor
		/proc/1/fd: 0 1 2 /sys/class/net: lo 0x9
		/
		Umask: 0022 CapInh: 0000000000000000 CapAmb: 0000000000000000 NoNewPrivs: 0
		/.stet: /dev: fd full mqueue null ptmx pts random shm stderr stdin stdout tty urandom zero 755 1777 1777
		3`)
	for _, name := range []string{"user", "pid", "mnt", "net", "ipc", "uts", "time", "cgroup"} {
		ns, err := s.Namespace(name)
		check(t, err)
		theirs, err1 := ns.Stat()
		ours, err2 := os.Stat("/proc/thread-self/ns/" + name)
		check(t, err1, err2, ns.Close())
		if os.SameFile(theirs, ours) {
			t.Errorf("the %s namespace is shared", name)
		}
	}
}

// The kernel counts what a namespace uses of several limits against its owner.
func TestNoTwoSandboxesHaveOneOwner(t *testing.T) {
	t.Parallel()
	owners := map[uint32]bool{0: true}
	for range 2 {
		ns, err := run(t, newConfig(t), "true", "").Namespace("user")
		check(t, err)
		owner, err := unix.IoctlGetUint32(int(ns.Fd()), unix.NS_GET_OWNER_UID)
		check(t, err, ns.Close())
		if owners[owner] {
			t.Errorf("user %d owns the namespace", owner)
		}
		owners[owner] = true
	}
}

func TestFilter(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	put(t, c.Root+"/app/calls", string(c.Init), 0o755)
	run(t, c, "./calls try", `
		io_uring ENOSYS aio ENOSYS userfaultfd ENOSYS keyctl ENOSYS clone3 ENOSYS i386 ENOSYS x32 ENOSYS
		unshare-user EPERM clone-user EPERM unshare-files ok umount EPERM
		dnotify EINVAL fcntl ok fscrypt EOPNOTSUPP ioctl ok
		mptcp EPROTONOSUPPORT packet EAFNOSUPPORT uevent EPROTONOSUPPORT route ok tcp ok udp ok unix ok`)
}

func TestWritesAreInRootAndIDsSurviveAnotherRange(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	const files = "/app/f /tmp/f /dev/shm/f /usr/bin/f /etc/f /var/lib/f"
	first := run(t, c, "for f in "+files+`; do echo $f >$f; chown 65535:12 $f; chmod 600 $f; done
		useradd -u 4321 someone; echo edited >/etc/hosts; rm /usr/bin/tac; rmdir /mnt; mv /usr/share /usr/moved`, "")
	info, err := os.Stat(c.Root + "/app/f")
	check(t, err)
	if st := info.Sys().(*syscall.Stat_t); st.Uid != 65535 || st.Gid != 12 {
		t.Errorf("stored as %d:%d", st.Uid, st.Gid)
	}
	check(t, first.Close())

	// A neighbour may take the range that the first sandbox had.
	neighbour := startSandbox(t, newConfig(t))
	second := run(t, c, "cat "+files+" /etc/hosts; stat -c %u:%g "+files+` | uniq
		id -u someone; ls -d /usr/bin/tac /mnt /usr/share /usr/moved/doc 2>/dev/null`,
		files+" edited 65535:12 4321 /usr/moved/doc")
	if second.HostID() == neighbour.HostID() || second.HostID() < IDs {
		t.Errorf("host ids %d and %d", second.HostID(), neighbour.HostID())
	}
}

func TestStartsOnAFullVolume(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	check(t, startSandbox(t, c).Close())
	for _, fill := range []string{"seq 9000 | xargs touch", "cat /dev/zero >1"} {
		cmd := exec.Command("setpriv", "--reuid=1", "--regid=1", "--clear-groups", "sh", "-c", fill) // the host's root has a reserve
		cmd.Dir = c.Root + "/tmp"
		if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "No space") {
			t.Fatalf("%s: %s", fill, out)
		}
		for range 2 {
			check(t, startSandbox(t, c).Close())
		}
	}
}

// The test makes its own /opt and /etc, in a mount namespace that ends with its thread.
func TestHostSecretsCannotBeRead(t *testing.T) {
	t.Parallel()
	checkSecrets(t, newConfig(t))
}

// Such an overlay has one more capability.
func TestHostSecretsCannotBeReadBesideCopiesThatKeepTheirNumbers(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	const number = 8<<layerShift | 1000
	for _, dir := range []string{"/opt", "/etc"} {
		put(t, c.Root+privateDir+dir+"/copy", "", 0o644)
		c.Devices.Copies = append(c.Devices.Copies, Copy{[]byte(dir + "/copy"), number})
	}
	f, err := checkSecrets(t, c).Open("/opt/copy", unix.O_PATH)
	check(t, err)
	defer f.Close()
	var st unix.Stat_t
	if check(t, unix.Fstat(int(f.Fd()), &st)); st.Ino != number {
		t.Errorf("the copy has the number %#x", st.Ino)
	}
}

func checkSecrets(t *testing.T, c Config) *Sandbox {
	opt, etc := t.TempDir(), t.TempDir()
	check(t, os.Chmod(opt, 0o755), os.Chmod(etc, 0o755))
	for path, mode := range map[string]os.FileMode{
		opt + "/owner": 0o600, opt + "/group": 0o640, opt + "/closed/file": 0o644, opt + "/stet/config": 0o644,
		etc + "/shadow": 0o644, etc + "/ssh/ssh_host_rsa_key": 0o644, etc + "/app/password": 0o600, etc + "/apt/auth.conf.d/a": 0o644,
	} {
		put(t, path, "SECRET\n", mode)
	}
	check(t, os.Chmod(opt+"/closed", 0o700))
	put(t, etc+"/npmrc", "//example.test/:_authToken=SECRET\n", 0o644)
	put(t, etc+"/apt/sources.list", "deb https://me:SECRET@example.test/ stable main\n", 0o644)
	put(t, etc+"/pip.conf", "# no password here\nindex-url = https://example.test/PUBLIC\n", 0o644)
	put(t, opt+"/open", "PUBLIC\n", 0o644)
	c.Hide = []string{"/opt/stet", "/opt/missing/file"}
	c.Show = []string{"/etc", "/opt"}

	runtime.LockOSThread()
	check(t, unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	check(t, unix.Mount(opt, "/opt", "", unix.MS_BIND, ""), unix.Mount(etc, "/etc", "", unix.MS_BIND, ""))
	s := run(t, c, `exec 2>/dev/null
		chmod -R a+rX /opt /etc; ln /opt/owner /opt/link; mv /opt/group /opt/moved; mv /opt/closed /opt/opened
		cat /opt/closed/file /opt/opened/file; grep -rh SECRET /opt /etc
		grep -rl PUBLIC /opt /etc
		echo mine >/etc/shadow; echo more >>/opt/open; cat /etc/shadow /opt/open`,
		"/opt/open /etc/pip.conf mine PUBLIC more")

	// Nor does a secret that comes later show, even to the worker.
	put(t, opt+"/late", "SECRET\n", 0o600)
	if _, err := s.Open("/opt/late", unix.O_RDONLY); !errors.Is(err, os.ErrPermission) {
		t.Errorf("open: %v", err)
	}
	if b, _ := os.ReadFile(opt + "/open"); string(b) != "PUBLIC\n" {
		t.Errorf("the host's file became %q", b)
	}
	return s
}

func TestRootBecomesTheHostsAccountsAndSeesNoPassword(t *testing.T) {
	t.Parallel()
	run(t, newConfig(t), `su daemon -s /bin/sh -c 'id -un; cat /etc/shadow 2>/dev/null' </dev/null; cut -d: -f2- /etc/shadow | sort -u`, "daemon *:::::::")
}

func TestWhatIsHiddenStaysSo(t *testing.T) {
	t.Parallel()
	opt, etc := t.TempDir(), t.TempDir()
	check(t, os.Chmod(opt, 0o755), os.Chmod(etc, 0o755))
	put(t, opt+"/licence", "SECRET\n", 0o644)
	put(t, etc+"/managed/pip.conf", "index-url = https://me:SECRET@example.test/\n", 0o644)
	put(t, etc+"/vault/site.key", "SECRET\n", 0o644)
	put(t, etc+"/deep/er/npmrc", "_authToken=SECRET\n", 0o644)
	put(t, etc+"/open", "PUBLIC\n", 0o644)
	check(t, os.Symlink("managed/pip.conf", etc+"/pip.conf"), os.Symlink("/etc/deep/er", etc+"/linked"),
		os.Symlink("linked/npmrc", etc+"/step"), os.Symlink("step", etc+"/npmrc"), os.Symlink("vault/site.key", etc+"/listed"))
	c := newConfig(t)
	c.Hide = []string{"/opt", "/etc/linked/late", "/etc/missing/late", "/etc/listed"}
	c.Show = []string{"/etc", "/opt"}

	runtime.LockOSThread()
	check(t, unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	check(t, unix.Mount(opt, "/opt", "", unix.MS_BIND, ""), unix.Mount(etc, "/etc", "", unix.MS_BIND, ""))
	s := run(t, c, `grep -rh SECRET /opt /etc; ls /opt; readlink /etc/listed; cat /etc/open; echo mine >/opt/licence; cat /opt/licence`, "PUBLIC mine")
	for _, path := range []string{"/opt/late", "/etc/deep/er/late", "/etc/missing/late"} {
		put(t, path, "SECRET\n", 0o644)
		if _, err := s.Open(path, unix.O_RDONLY); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("open %s: %v", path, err)
		}
	}
}

func TestEarlierHostNamesLeadToTheActor(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	for _, step := range [][2]string{{"a", "a"}, {"b", "b a"}, {"b", "b a"}, {"c", "c b a"}, {"a", "a c b"}} {
		c.Hostname = step[0]
		check(t, run(t, c, "grep 127.0.1.1 /etc/hosts", "127.0.1.1 "+step[1]).Close())
	}
}

func TestAnAncestorThatLeftNoNoteLeadsToTheActor(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	for _, c.FirstName = range []string{"old", "old", ""} {
		check(t, run(t, c, "grep 127.0.1.1 /etc/hosts", "127.0.1.1 actor old").Close())
	}
}

func TestProcIsNotUsedAfterClose(t *testing.T) {
	t.Parallel()
	s := run(t, newConfig(t), "", "")
	closed := make(chan error, 1)
	check(t, s.InProc(func(dir string) error {
		want, err := os.Readlink(dir)
		go func() { closed <- s.Close() }()
		eventually(t, "the directory is given to nobody else", func() bool { return s.InProc(func(string) error { return nil }) != nil })
		if got, _ := os.Readlink(dir); !strings.HasPrefix(got, want) {
			t.Errorf("%s was %s, and is %q", dir, want, got)
		}
		return err
	}), <-closed)
}

func TestLocate(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	c.RunDir = t.TempDir()
	s := run(t, c, "touch f /dev/shm/f /var/lib/f /usr/new /etc/passwd; ln -s /../../app/f link", "")
	for _, want := range []struct {
		path   string
		place  Place
		stored string
	}{
		{"/app/f", OnVolume, "/app/f"}, {"/app/link", OnVolume, "/app/f"}, {"/app", OnVolume, "/app"},
		{"/dev/shm/f", OnVolume, "/.stet/shm/f"}, {"/var/lib/f", OnVolume, "/var/lib/f"},
		{"/usr/new", OnOverlay, "/.stet/usr/new"}, {"/etc/passwd", OnOverlay, "/.stet/etc/passwd"}, {"/usr/bin", OnOverlay, ""},
		{"/bin/sh", OnHost, ""}, {"/etc/hosts", OnHost, ""},
		{"/dev/null", Elsewhere, ""}, {"/proc/1/stat", Elsewhere, ""}, {"/run/stet", Elsewhere, ""},
	} {
		f, err := s.Open(want.path, unix.O_PATH)
		check(t, err)
		var stored unix.Stat_t
		if want.stored != "" {
			check(t, unix.Stat(c.Root+want.stored, &stored))
		}
		if place, inode, err := s.Locate(int(f.Fd())); place != want.place || inode != stored.Ino || err != nil {
			t.Errorf("%s: got %d, %d, %v; want %d, %d", want.path, place, inode, err, want.place, stored.Ino)
		}
		f.Close()
	}

	for name, want := range map[string]Place{"passwd": OnOverlay, "group": OnHost, "hosts": OnHost} {
		f, err := s.Open("/etc/"+name, unix.O_PATH)
		check(t, err)
		check(t, s.Extract(t.Context(), archive(t, regular(name)), "/etc"))
		if place, inode, err := s.Locate(int(f.Fd())); place != want || inode != 0 || err != nil {
			t.Errorf("%s after it was replaced: got %d, %d, %v", name, place, inode, err)
		}
		f.Close()
	}
}

func TestPackagesInstall(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("dpkg"); err != nil {
		t.Skip("the host has no dpkg")
	}
	c := newConfig(t)
	put(t, c.Root+"/app/p/DEBIAN/control", "Package: p\nVersion: 1\nArchitecture: all\nMaintainer: none\nDescription: none\n", 0o644)
	put(t, c.Root+"/app/p/usr/bin/greet", "#!/bin/sh\necho hello\n", 0o755)
	check(t, run(t, c, "chmod -R go+rX p; (dpkg-deb -b p && apt-get install -y ./p.deb) >log 2>&1 || cat log", "").Close())
	run(t, c, "greet; dpkg -S /usr/bin/greet", "hello p: /usr/bin/greet")
}

func TestClocksStartWhereTheyAreTold(t *testing.T) {
	t.Parallel()
	for _, start := range []time.Duration{time.Second, 9000 * time.Hour} { // before and after the host's
		c := newConfig(t)
		c.Monotonic, c.Boottime = start, 2*start
		began := time.Now()
		s := run(t, c, "cp /proc/uptime .", "")
		mono, boot := s.Clocks()
		elapsed := time.Since(began)
		text, err := os.ReadFile(c.Root + "/app/uptime")
		check(t, err)
		var seconds float64
		_, err = fmt.Sscan(string(text), &seconds)
		check(t, err)
		seen := time.Duration(seconds * 1e9)
		if mono < start || mono > start+elapsed || seen < 2*start-time.Microsecond || seen > boot || boot > 2*start+elapsed+Tick {
			t.Errorf("from %v: monotonic %v, boot %v, and the actor saw %v", start, mono, boot, seen)
		}
	}
}

func TestLimits(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	c.Memory, c.Pids = 64<<20, 20
	s := run(t, c, `exec 2>/dev/null; dd if=/dev/zero of=/dev/null bs=100M count=1; echo $?
		(for i in $(seq 40); do sleep 600 & done); echo $?`, "137 2")
	kills, err1 := s.Cgroup().OOMKills()
	pids, err2 := s.Cgroup().Procs()
	check(t, err1, err2)
	if kills != 1 || len(pids) < 10 || len(pids) > 20 {
		t.Errorf("%d kills, %d processes", kills, len(pids))
	}
}

func TestAttachAndDestroy(t *testing.T) {
	t.Parallel()
	c := newConfig(t)
	if _, err := Attach(c.Dir); !errors.Is(err, ErrGone) {
		t.Fatalf("attach: %v", err)
	}
	first := startSandbox(t, c)
	s, err := Attach(c.Dir)
	check(t, err)
	defer s.Close()
	if s.Pid() != first.Pid() || s.HostID() != first.HostID() {
		t.Error("attached to another sandbox")
	}
	select {
	case <-s.Done():
		t.Fatal("done while init runs")
	default:
	}
	check(t, os.WriteFile(s.Cgroup().UnifiedPath()+"/cgroup.freeze", []byte("1"), 0), s.Kill())
	<-s.Done()
	if _, err := Attach(c.Dir); !errors.Is(err, ErrGone) {
		t.Errorf("attach: %v", err)
	}
	check(t, Destroy(c.Dir), Destroy(c.Dir))
	for _, dir := range append(s.state.Cgroup.Legacy(), s.state.Cgroup.Unified, filepath.Join(c.Dir, stateFile)) {
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s is left", dir)
		}
	}
}

func TestFailedStartSaysWhyAndLeavesNothing(t *testing.T) {
	t.Parallel()
	for want, spoil := range map[string]func(*Config){
		"bad host name":     func(c *Config) { c.Hostname = "a\nb" },
		"bad cgroup name":   func(c *Config) { c.Cgroup = "../a" },
		"exec format error": func(c *Config) { c.Init = []byte("text") },
		"no such file":      func(c *Config) { c.RunDir = c.Dir + "/missing" },
		"not a directory":   func(c *Config) { check(t, os.Symlink("app", c.Root+"/proc")) },
		"is in use": func(c *Config) {
			other := newConfig(t)
			c.Cgroup, other.Cgroup = "stet-"+other.ID, "stet-"+other.ID
			s := startSandbox(t, other)
			t.Cleanup(func() {
				if !s.state.Cgroup.Populated() {
					t.Error("the other sandbox was killed")
				}
			})
		},
		"context canceled": nil,
	} {
		c := newConfig(t)
		ctx, cancel := context.WithCancel(t.Context())
		if spoil == nil {
			cancel()
		} else {
			spoil(&c)
		}
		if _, err := Start(ctx, c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
		cancel()
		own, err := cgroup.Below("stet-" + c.ID)
		check(t, err)
		groups, _ := filepath.Glob(own.Unified + "*")
		if files, _ := os.ReadDir(c.Dir); len(files)+len(groups) > 0 {
			t.Errorf("%s: %v and %v are left", want, files, groups)
		}
	}
}

// startMany starts sandboxes at once, and returns their host ids and the time taken.
func startMany(t testing.TB, n int) (ids []int, took time.Duration) {
	configs, sandboxes, errs := make([]Config, n), make([]*Sandbox, n), make([]error, n)
	for i := range configs {
		configs[i] = newConfig(t)
		configs[i].Memory, configs[i].Pids = 1<<30, 1000
	}
	began := time.Now()
	var wg sync.WaitGroup
	for i := range n {
		wg.Go(func() { sandboxes[i], errs[i] = Start(t.Context(), configs[i]) })
	}
	wg.Wait()
	took = time.Since(began)
	for _, s := range sandboxes {
		if s != nil {
			ids = append(ids, s.HostID())
			errs = append(errs, s.Close())
		}
	}
	check(t, errs...)
	return ids, took
}

func TestSandboxesThatStartTogetherHaveTheirOwnIDs(t *testing.T) {
	t.Parallel()
	ids, _ := startMany(t, 10)
	if slices.Sort(ids); len(slices.Compact(ids)) != 10 {
		t.Errorf("host ids %v", ids)
	}
}

func BenchmarkStart(b *testing.B) {
	for _, n := range []int{1, 75} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			var total time.Duration
			for b.Loop() {
				_, took := startMany(b, n)
				total += took
			}
			b.ReportMetric(float64(total)/float64(b.N), "ns/op")
		})
	}
}
