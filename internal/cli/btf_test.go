package cli_test

import (
	"context"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network"
)

func TestAHostWithoutBTFTakesNoActorsUnlessItIsTold(t *testing.T) {
	t.Parallel()
	c := localtest.New(t)
	c.Run("init", "--controllers=127.0.1.1", "--stores=127.0.1.1,127.0.1.2,127.0.1.3", "--workers=127.0.1.2")
	withoutBTF := func(told string, args ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), localtest.Patience)
		defer cancel()
		// A kernel's image has the types too. No actor could mount a sysfs unless one without covers is in sight.
		const hide = `mount -t sysfs sysfs "$1" || exit; shift
			for dir in /sys/kernel/btf /boot /lib/modules /usr/lib/debug; do [ ! -d $dir ] || mount --bind "$0" $dir || exit; done; exec "$@"`
		stet := c.Command(ctx, args...)
		cmd := exec.CommandContext(ctx, "sh", append([]string{"-c", hide, t.TempDir(), t.TempDir(), stet.Path}, args...)...)
		cmd.Env, cmd.SysProcAttr = append(stet.Env, "STET_WITHOUT_BTF="+told), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		var out []byte
		err := network.Enter(c.World.Host, func() (err error) { out, err = cmd.CombinedOutput(); return err })
		return string(out), err
	}
	// No worker can use that directory, so one that gets past the check ends too.
	worker := []string{"worker", "--config", config.BundlePath(c.Dir, "worker-1"), "--dir", "/dev/null/worker"}
	for _, args := range [][]string{worker, {"doctor"}} {
		if out, err := withoutBTF("", args...); err == nil || !strings.Contains(out, "CONFIG_DEBUG_INFO_BTF") {
			t.Errorf("%s gave %v:\n%s", args[0], err, out)
		}
	}
	if out, _ := withoutBTF("1", worker...); !strings.Contains(out, "/dev/null") {
		t.Errorf("a worker that was told to go on gave:\n%s", out)
	}
	if out, err := withoutBTF("1", "doctor"); err != nil || !strings.Contains(out, "CONFIG_DEBUG_INFO_BTF") {
		t.Errorf("a doctor that was told to go on gave %v:\n%s", err, out)
	}
}
