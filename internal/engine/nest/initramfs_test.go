package nest_test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// An initramfs moves the host's root onto its own, and may leave its /dev behind. Here the whole old tree stays behind.
func TestASandboxIsSavedOnAHostWithMountsBeneathItsRoot(t *testing.T) {
	t.Parallel()
	const script = `mount --rbind / "$1" && cd "$1" && mount --move . / && exec chroot . env -C "$2" "$3" -test.run "$4"`
	here, _ := os.Getwd() // The script fails without it.
	self, _ := os.Executable()
	cmd := exec.Command("sh", "-c", script, "sh", t.TempDir(), here, self, "^TestAPauseReadsNoLargeFileOfATmpfsThatIsAtRest$")
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}
