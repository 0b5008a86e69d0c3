package nest_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// awaitTmpfsDirs returns once the volume has n directories that stand in for a tmpfs.
// The collector rests twenty times as long as its last look took, and a look may have waited for the disk.
func awaitTmpfsDirs(t *testing.T, a *enginetest.Actor, n int) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		names, err := a.Sandbox.ListTmpfsDirs()
		if err == nil && len(names) == n {
			return
		} else if time.Since(began) > 10*a.Timeout {
			t.Fatalf("the volume has %q for %d mounts (%v)", names, n, err)
		}
	}
}

func TestFilesInATmpfsKeepTheirNumbersAndTimes(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start(inBubblewrap(`mkdir dir; echo text >dir/file
look() { stat -c '%n %D %i %x %y %z %w' . dir dir/file /dev /; }
before=$(look); echo ready; read a; test "$(look)" = "$before"`)...)
	out.Expect("ready\n")
	a.Move()
	a.Move()
	out.Send("\n")
	out.Succeed()
}

func TestATmpfsIsPrivateOnAHostWhoseMountsAreShared(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	if err := unix.Mount("", filepath.Dir(a.Sandbox.Root()), "", unix.MS_SHARED, ""); err != nil {
		t.Fatal(err)
	}
	a.Start(inBubblewrap("! grep shared: /proc/self/mountinfo")...).Succeed()
}

func TestACutHoldsNoNameInATmpfs(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	a.Start(inBubblewrap("touch remarkable; echo ready; read a")...).Expect("ready\n")
	if state := a.Cut().State; strings.Contains(string(state), "/remarkable") {
		t.Error("the pause has listed the files")
	}
}

func TestNoOtherProgramReachesATmpfs(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	a.Start(inBubblewrap("touch secret; echo ready; read a")...).Expect("ready\n")
	const search = `! ls /.stet/tmpfs && test -z "$(find / -xdev -name secret)"`
	for range 2 {
		a.Start("sh", "-c", search).Succeed()
		a.Start(inBubblewrap(search)...).Succeed()
		a.Move()
	}
}

// Each mount is held in another way: by its namespace, by a working directory, by an open file, and by a bind of a part.
func TestATmpfsEndsWithItsLastMount(t *testing.T) {
	t.Parallel()
	a := newActor(t)
	out := a.Start("unshare", "-Urm", "sh", "-ec", `new() { mount -t tmpfs none /mnt; mkdir /mnt/d; echo $1 >/mnt/d/f; }
new 1; cd /mnt/d; umount -l /mnt
new 2; exec 3</mnt/d/f; umount -l /mnt
new 3; mount --bind /mnt/d /srv; umount /mnt
ended() { new 0; (cd /mnt; seq 600 | split -l 1; perl -e 'mkdir "d" and chdir "d" or chdir "d" for 1..100'); umount /mnt; echo ended; read a; }
new 4; ended; ended; ended
test $(cat f - /srv/f /mnt/d/f <&3 | tr -d '\n') = 1234`)
	for i, step := range []func(){a.Move, func() { a.Detach(); a.Attach() }, func() {}} {
		out.ExpectCount("ended\n", i+1)
		step()
		awaitTmpfsDirs(t, a, 4)
		out.Send("\n")
	}
	out.Succeed()
	awaitTmpfsDirs(t, a, 0)
}

func TestATmpfsHasItsOwnerModeAndFlags(t *testing.T) {
	t.Parallel()
	newActor(t).Start("setpriv", "--reuid=1000", "--regid=1001", "--clear-groups", "unshare", "-Urm", "sh", "-ec", `
mount -t tmpfs none /mnt; mount -t tmpfs -o mode=710,noexec,nosuid none /srv; cp /bin/true /srv
test "$(stat -c '%a %u %g' /mnt /srv | xargs)" = "1777 0 0 710 0 0"
grep -q ' /mnt rw,relatime' /proc/self/mountinfo; grep -q ' /srv rw,nosuid,noexec,relatime' /proc/self/mountinfo
if /srv/true || ln /srv/true /mnt; then exit 1; fi
perl -e 'syscall(165, 0, $at = "/srv", 0, 4096 | 32, 0) and die'; /srv/true
perl -e 'syscall(165, $at = "/srv/true", $at, $kind = "tmpfs", 0, 0) == -1 && $!{ENOTDIR} or die'`).Succeed()
}

func TestASandboxStartsOnAFullVolume(t *testing.T) {
	t.Parallel()
	newActor(t) // It skips the test on a host without sandboxes.
	a := enginetest.NewOnDisk(t, 64<<20)
	a.Start("sh", "-c", "! cat /dev/zero >/app/all").Succeed()
	a.Start(inBubblewrap("head -c 1m /dev/zero >file")...).Succeed()
}

func TestARealTmpfsStaysOneAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	a := withRealTmpfs(t)
	out := a.Start(inBubblewrap(`echo old >file; echo ready; read a
exec bwrap --unshare-all --bind / / --tmpfs /mnt sh -ec '
echo new >/mnt/file; echo nested; read a; echo $(cat file /mnt/file; stat -fc %T . /mnt)'`)...)
	out.Expect("ready\n")
	a.Version = 0
	a.Move()
	out.Send("\n")
	out.Expect("nested\n")
	a.Move()
	out.Send("\n")
	out.Expect("old new tmpfs ext2/ext3\n")
}

// A restore that opened one of these through another mount would leave its directory to the collector.
func TestAMappingOrAMessageKeepsATmpfsThroughARestoreOnAFullVolume(t *testing.T) {
	t.Parallel()
	newActor(t) // It skips the test on a host without sandboxes.
	a := enginetest.NewOnDisk(t, 64<<20)
	out := a.Start("unshare", "-Urm", "python3", "-uc", `import ctypes, os, socket
libc, (sender, receiver) = ctypes.CDLL(None), socket.socketpair()
def detached(use):
    assert libc.mount(b"none", b"/mnt", b"tmpfs", 0, None) == 0
    fd = os.open("/mnt/file", os.O_CREAT | os.O_RDWR); os.write(fd, b"kept"); use(fd); os.close(fd)
    assert libc.umount2(b"/mnt", 2) == 0
detached(lambda fd: libc.mmap(None, 4096, 1, 1, fd, 0))
detached(lambda fd: socket.send_fds(sender, [b"x"], [fd]))
detached(lambda fd: (os.unlink("/mnt/file"), os.dup2(fd, 99)))
detached(lambda fd: os.dup2(fd, 98))
os.system("cat /dev/zero >/app/all")
input("ready\n"); os.close(98); input()
assert "/file\n" in open("/proc/self/maps").read()
assert os.fstat(socket.recv_fds(receiver, 1, 1)[1][0]).st_nlink == 1 and os.pread(99, 9, 0) == b"kept"`)
	out.Expect("ready\n")
	a.Move()
	a.Move()
	out.Send("\n")
	awaitTmpfsDirs(t, a, 3)
	out.Send("\n")
	out.Succeed()
}
