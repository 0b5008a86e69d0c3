package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/cgroup"
)

func TestThePackageDoesTheMainJobOutsideTheCheckout(t *testing.T) {
	dir := t.TempDir()
	unpack := exec.Command("sh", "-ec", `../../scripts/package.sh "$1" "$2"; cd "$2"
		dpkg-deb --extract stet_*.deb deb; tar -xf stet_*.tar.gz; diff -r deb/usr stet`, "sh", localtest.Binary(t), dir)
	if out, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, file := range []string{"lib/systemd/system/stet@worker.service", "share/bash-completion/completions/stet"} {
		if info, err := os.Stat(filepath.Join(dir, "deb/usr", file)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", file, err)
		}
	}
	must(t, os.CopyFS(filepath.Join(dir, "testdata/counter"), os.DirFS("testdata/counter")))
	t.Chdir(dir)
	c := localtest.NewOf(t, filepath.Join(dir, "deb/usr/bin/stet"))
	c.Up("--workers", "2")
	url := runCounter(c, "a")
	expect(t, url+"/add", 1)
	c.Checkpoint("a")
	c.Run("fault", "kill", c.Inspect("a").Node)
	expect(t, url+"/add", 2)
}

// inContainer runs the image's entry point in a cgroup and a root that is an overlay, with few programs and no Python.
const inContainer = `
dir=$1 cgroup=$2 bundle=$3
echo $$ >"$cgroup/cgroup.procs"
cd "$dir"
mkdir -p lower/{usr/{bin,sbin,lib,lib64},etc/stet,var/lib/stet,dev,proc,run,sys,tmp,old} upper work root volume
ln -s usr/{bin,sbin,lib,lib64} lower/
programs=$(type -P bash sh cat cp mkdir rm sleep tail findmnt flock mount umount mke2fs debugfs e2fsck)
cp -L --parents $programs $(ldd $programs | grep -o '/[^ ]*\.so[^ ]*' | sort -u) /etc/{passwd,group,mke2fs.conf} lower/
cp "$4" lower/usr/bin/stet
cp "$5" lower/entrypoint
mount -t overlay overlay -o lowerdir=lower,upperdir=upper,workdir=work root
for shared in dev proc run sys; do mount --rbind /$shared root/$shared; done
mount --bind volume root/var/lib/stet
touch root/etc/stet/worker.yaml
mount --bind "$bundle" root/etc/stet/worker.yaml
pivot_root root root/old
cd /
umount -l /old
exec /entrypoint worker --config /etc/stet/worker.yaml --dir /var/lib/stet/worker`

func TestAWorkerWhoseRootIsAnOverlayRunsActorsAndDrainsAtItsStop(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	keeper := keeperOf(t, c, "worker-1")
	stopForGood(t, c, "worker-1")
	entrypoint, err := filepath.Abs("../../deploy/image/entrypoint")
	must(t, err)
	node := c.Node("worker-1")
	group := filepath.Join(node.Cgroup, cgroup.Leaf)
	must(t, os.MkdirAll(group, 0o755))
	var out bytes.Buffer
	container := exec.Command("nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", keeper), "unshare", "--mount", "bash", "-ec", inContainer, "bash",
		node.Disk, group, config.BundlePath(c.Dir, "worker-1"), localtest.Binary(t), entrypoint)
	container.Env, container.Stderr, container.WaitDelay = []string{"PATH=/usr/sbin:/usr/bin", "STET_UNDER_MEMORY_LIMIT=" + os.Getenv("STET_UNDER_MEMORY_LIMIT")}, &out, time.Second
	must(t, container.Start())
	ended := make(chan struct{})
	go func() { _ = container.Wait(); close(ended) }() // Its state is looked at below.
	c.Eventually(func() error {
		if chans.IsClosed(ended) {
			t.Fatalf("the container has ended: %s", &out)
		}
		_, err := c.Try("node", "health", "worker-1")
		return err
	})
	runUnsaved(c, "worker-1", "a")
	must(t, container.Process.Signal(unix.SIGTERM))
	if <-ended; !container.ProcessState.Success() {
		t.Errorf("%v: %s", container.ProcessState, &out)
	}
	c.Run("fault", "kill", "worker-1")
	expectNoLoss(t, c, "worker-1", "a")
}
