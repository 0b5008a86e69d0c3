package pod

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/retry"
	"github.com/stet-run/stet/internal/host/cgroup"
)

// TestMain also runs the processes of a pod.
func TestMain(m *testing.M) {
	c := Config{UID: os.Getenv("POD_UID"), Run: "/run/pod", Data: "/data", Health: os.Getenv("POD_HEALTH")}
	if c.UID == "" {
		os.Exit(m.Run())
	}
	ctx, _ := signal.NotifyContext(context.Background(), unix.SIGTERM)
	var err error
	switch os.Args[1] {
	case "container":
		err = Attend(ctx, c, []string{"/program", "keeper"}, os.Stdout)
	case "keeper":
		err = Keep(ctx, c, []string{"/program", "worker"})
	default:
		var l net.Listener
		if l, err = net.Listen("tcp", c.Health); os.Getenv("POD_UNFIT") != "" {
			err = errors.New("this host is unfit")
		} else if err == nil {
			go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { //nolint:errcheck // The test sees it.
				if r.URL.Path == "/flood" {
					fmt.Print(strings.Repeat("a line\n", logRoom/2))
				}
			}))
			fmt.Println("worker", os.Getpid(), "of", os.Getppid())
			<-ctx.Done()
			fmt.Println("drained")
		}
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

// containerScript enters a cgroup and a new root, as a container's runtime would.
const containerScript = `cd "$1"; echo $$ >"$2/cgroup.procs"; mount -t tmpfs image root; cp "$3" root/program
for dir in /usr /proc /sys /dev run data; do mkdir root/$dir; mount --rbind $dir root/$dir; done
for dir in /bin /lib /lib64; do cp -P $dir root; done
cd root; mkdir old; pivot_root . old; umount -l /old; exec /program container`

type testPod struct {
	*testing.T
	dir, group, health string
	env                []string
}

func (p *testPod) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func newPod(t *testing.T) *testPod {
	t.Parallel()
	uid, p := strings.ToLower(rand.Text()), &testPod{T: t, dir: t.TempDir()}
	paths, err := cgroup.Below("pod" + uid)
	p.must(err)
	subnet, reservation, err := loopback.Reserve()
	p.must(err)
	p.group, p.health = paths.Unified, subnet+"1:7308"
	p.env = append(os.Environ(), "POD_UID="+uid, "POD_HEALTH="+p.health)
	for _, dir := range []string{p.group, filepath.Join(p.dir, "root"), filepath.Join(p.dir, "run"), filepath.Join(p.dir, "data")} {
		p.must(os.Mkdir(dir, 0o755))
	}
	t.Cleanup(func() {
		defer reservation.Close()
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		p.must(os.WriteFile(filepath.Join(p.group, "cgroup.kill"), []byte("1"), 0))
		p.must(retry.Do(ctx, tick, tick, func() error { return exec.Command("find", p.group, "-depth", "-type", "d", "-delete").Run() }))
	})
	return p
}

type container struct {
	*testPod
	cmd    *exec.Cmd
	cgroup string
	lines  *bufio.Scanner
}

func (p *testPod) start() *container {
	c := &container{testPod: p, cgroup: filepath.Join(p.group, rand.Text())}
	program, err := os.Executable()
	p.must(errors.Join(err, os.Mkdir(c.cgroup, 0o755)))
	ctx, cancel := context.WithTimeout(p.Context(), 2*time.Minute)
	p.Cleanup(cancel)
	c.cmd = exec.CommandContext(ctx, "unshare", "--mount", "sh", "-ec", containerScript, "sh", p.dir, c.cgroup, program)
	out, err := c.cmd.StdoutPipe()
	c.cmd.Env, c.cmd.Stderr, c.lines = p.env, c.cmd.Stdout, bufio.NewScanner(out)
	p.must(errors.Join(err, c.cmd.Start()))
	return c
}

// await returns the next line of the log that begins so.
func (c *container) await(prefix string) string {
	c.Helper()
	var last string
	for c.lines.Scan() {
		if last = c.lines.Text(); strings.HasPrefix(last, prefix) {
			return last
		}
	}
	c.Fatalf("the log has ended without %q, after %q", prefix, last)
	return ""
}

func (c *container) awaitWorker() (worker, keeper int) {
	c.Helper()
	_, err := fmt.Sscanf(c.await("worker"), "worker %d of %d", &worker, &keeper)
	c.must(err)
	return worker, keeper
}

func TestAWorkerOutlivesItsContainerAndIsRestartedAfterACrash(t *testing.T) {
	p := newPod(t)
	first := p.start()
	worker, keeper := first.awaitWorker()
	p.must(os.WriteFile(filepath.Join(first.cgroup, "cgroup.kill"), []byte("1"), 0))
	_ = first.cmd.Wait()

	res, err := (&http.Client{Timeout: time.Minute}).Get("http://" + p.health + "/flood") // It logs more than there is room for.
	p.must(err)
	res.Body.Close()
	second := p.start()
	second.await("This container is new")
	p.must(unix.Kill(worker, unix.SIGKILL))
	if next, parent := second.awaitWorker(); next == worker || parent != keeper {
		t.Errorf("the worker %d of %d has become %d of %d", worker, keeper, next, parent)
	}
	p.must(second.cmd.Process.Signal(unix.SIGTERM))
	second.await("drained")
	p.must(second.cmd.Wait())
}

func TestAWorkerWhoseKeeperIsKilledDrainsItself(t *testing.T) {
	p := newPod(t)
	first := p.start()
	worker, keeper := first.awaitWorker()
	p.must(errors.Join(unix.Kill(worker, unix.SIGSTOP), unix.Kill(keeper, unix.SIGKILL))) // Its drain takes until it is continued.
	first.await("the worker has ended")
	_ = first.cmd.Wait()

	second := p.start()
	second.await("The last worker")
	p.must(unix.Kill(worker, unix.SIGCONT))
	second.await("drained")
	second.awaitWorker()
	p.must(second.cmd.Process.Signal(unix.SIGTERM))
	p.must(second.cmd.Wait())
}

func TestAnUnfitNodeEndsTheContainerWithTheCause(t *testing.T) {
	p := newPod(t)
	p.env = append(p.env, "POD_UNFIT=1")
	c := p.start()
	c.await("this host is unfit")
	if c.cmd.Wait() == nil {
		t.Error("the container has succeeded")
	}
}

func TestThePodsCgroupIsFoundUnderEachDriver(t *testing.T) {
	unified := &procfs.MountInfo{FSType: "cgroup2", Root: "/", MountPoint: "/cg"}
	for own, want := range map[string]string{
		"/kubepods/burstable/poda-1/c":                            "/cg/kubepods/burstable/poda-1 ",
		"/kubepods.slice/kubepods-poda_1.slice/crio-c.scope/leaf": "/cg/kubepods.slice/kubepods-poda_1.slice ",
		"/": "a worker needs a privileged container",
	} {
		if got := fmt.Sprintln(findPodGroup("a-1", []procfs.Cgroup{{Path: own}}, []*procfs.MountInfo{unified})); !strings.Contains(got, want) {
			t.Errorf("%s: want %s, got %s", own, want, got)
		}
	}
}
