package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// inPod starts a worker's container as the Helm chart has it, on an overlay of its own. Workers on one kernel share two directories of /run.
const inPod = `
dir=$1 cgroup=$2 bundle=$3
mkdir -p "$cgroup" /run/stet-{ids,devices}; echo $$ >"$cgroup/cgroup.procs"
cd "$dir"
mkdir -p lower/{usr/{bin,sbin,lib,lib64},var/lib/stet,dev,proc,run,sys,tmp,old,stet} upper work root volume run/stet-{ids,devices}
ln -sf usr/{bin,sbin,lib,lib64} lower/
programs=$(type -P sh cat cp sleep tail umount mke2fs debugfs e2fsck)
cp -Lu --parents $programs $(ldd $programs | grep -o '/[^ ]*\.so[^ ]*' | sort -u) /etc/{passwd,group,mke2fs.conf} lower/
cp "$bundle" run/worker.yaml
mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work root
mount --bind volume root/var/lib/stet; mount --bind run root/run; mount --bind "$4" root/stet
for shared in dev proc sys run/stet-{ids,devices}; do mount --rbind /$shared root/$shared; done
pivot_root root root/old
cd /
umount -l /old
exec /stet/stet-kube worker --pod-uid 1 -- /stet/stet worker --config /run/worker.yaml --dir /var/lib/stet/worker --on-stop drain --health-listen 127.0.0.1:7308`

func TestAnActorOutlivesItsWorkersContainerAndProcessInAPod(t *testing.T) {
	t.Parallel()
	programs := t.TempDir()
	if out, err := exec.Command("sh", "-ec", `go build -ldflags=-s -o "$1" ../../cmd/stet-kube; cp "$2" "$1/stet"`, "sh", programs, localtest.Binary(t)).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	c := localtest.Start(t, "--workers", "2")
	keeper := keeperOf(t, c, "worker-1")
	stopForGood(t, c, "worker-1")
	node := c.Node("worker-1")
	pod := filepath.Join(node.Cgroup, "pod1")
	// start returns once the container has logged that text.
	start := func(name, text string) *exec.Cmd {
		log, err := os.Create(filepath.Join(programs, name+".log"))
		must(t, err)
		container := exec.Command("nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", keeper), "unshare", "--mount", "bash", "-ec", inPod, "bash",
			node.Disk, filepath.Join(pod, name), config.BundlePath(c.Dir, "worker-1"), programs)
		container.Env, container.Stderr = []string{"PATH=/usr/sbin:/usr/bin", "STET_UNDER_MEMORY_LIMIT=" + os.Getenv("STET_UNDER_MEMORY_LIMIT")}, log
		must(t, container.Start())
		must(t, log.Close())
		c.Eventually(func() error {
			if out, _ := os.ReadFile(log.Name()); !strings.Contains(string(out), text) {
				return fmt.Errorf("the container has logged: %s", out)
			}
			_, err := c.Try("node", "health", "worker-1")
			return err
		})
		return container
	}
	// awaitWorker returns the pid of one that is not the last.
	awaitWorker := func(last int) (pid int) {
		c.Eventually(func() error {
			pids, err := os.ReadFile(filepath.Join(pod, "stet", cgroup.Leaf, "cgroup.procs"))
			for field := range strings.FieldsSeq(string(pids)) {
				line, _ := os.ReadFile("/proc/" + field + "/cmdline") // It may have ended.
				if pid, _ = strconv.Atoi(field); pid != last && strings.HasPrefix(string(line), "/stet/stet\x00worker") {
					return nil
				}
			}
			return errors.Join(err, errors.New("no new worker runs"))
		})
		return pid
	}

	first := start("first", "lease")
	runUnsaved(c, "worker-1", "a")
	epoch := c.Inspect("a").Epoch
	must(t, os.WriteFile(filepath.Join(pod, "first", "cgroup.kill"), []byte("1"), 0))
	_ = first.Wait() // It was killed.
	second := start("second", "the worker has gone on")

	c.Run("node", "drain", "worker-2") // A busy machine can miss the rest of the lease, and nobody else takes the actor then.
	crashed := awaitWorker(0)
	must(t, unix.Kill(crashed, unix.SIGKILL))
	awaitWorker(crashed)
	c.Eventually(func() error { _, err := c.Try("exec", "a", "--", "cat", "/dev/null"); return err })
	if a := c.Inspect("a"); a.Epoch != epoch {
		t.Errorf("it is another instance: %+v", a)
	}
	c.Run("node", "uncordon", "worker-2")

	must(t, second.Process.Signal(unix.SIGTERM))
	must(t, second.Wait())
	c.Run("fault", "kill", "worker-1")
	expectNoLoss(t, c, "worker-1", "a")
}
