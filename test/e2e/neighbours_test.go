package e2e

import (
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// Each volume is a loop device, whose backing file is named by its actor's id. The actor's own stands for its neighbours'.
func TestAnActorSeesNoBlockDevice(t *testing.T) {
	t.Parallel()
	const (
		look    = `find /sys /proc/fs -name 'loop[0-9]*' -o -name '7:*' ! -path '/sys/dev/char/*' 2>/dev/null; grep -vxE '1 0 ram0( 0)+' /proc/diskstats; cat /proc/partitions`
		uncover = `umount -l /sys/block /sys/devices/virtual/block /proc/diskstats 2>/dev/null; `
		ownExt4 = `cd /proc/fs/ext4; d=loop$(stat -c %Ld /); test -d $d || echo no $d; cat $d/mb_groups 2>/dev/null; true`
	)
	mountExt4(t, t.TempDir(), "8M") // It stands for the host's own disk, which has a journal as no volume does.
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--", "sh", "-c", "cd /sys/block; exec sleep infinity 3</proc/diskstats 4</sys/fs/ext4 5</proc/fs/ext4 6<ram0/stat")
	for _, when := range []string{"at first", "after a move"} {
		for _, command := range [][]string{
			{"sh", "-c", look},
			{"unshare", "-Urm", "sh", "-c", uncover + look},
			{"unshare", "-Urpf", "--mount-proc", "sh", "-c", ownExt4},
		} {
			if got := strings.TrimSpace(c.Run(append([]string{"exec", "a", "--"}, command...)...)); got != "" {
				t.Errorf("%s, %q shows %.200s", when, command, got)
			}
		}
		// psutil adds up the lines whose device is in /sys/block, and has no totals without one.
		c.Run("exec", "a", "--", "sh", "-c", `read -r _ _ name _ </proc/diskstats && test -d "/sys/block/$name"`)
		c.Run("move", "a")
	}
}
