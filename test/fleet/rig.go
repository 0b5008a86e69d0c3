package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/stet-run/stet/internal/base/loopback"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
)

// A rig is a cluster of processes on a part of loopback of its own, and what their logs have told.
type rig struct {
	reservation    io.Closer
	stet, dir, net string
	processes      map[string]*exec.Cmd
	readers        sync.WaitGroup
	*story
}

// The last bytes of the addresses of each role's first node, less one.
var hostBase = map[pki.Role]int{pki.Controller: 0, pki.Store: 10, pki.Gateway: 20, pki.Worker: 30}

func newRig(stet, dir string) (*rig, error) {
	r := &rig{stet: stet, dir: dir, processes: map[string]*exec.Cmd{}, story: newStory()}
	var err error
	if r.net, r.reservation, err = loopback.Reserve(); err != nil {
		return r, err
	}
	args := []string{"init"}
	for _, role := range []pki.Role{pki.Controller, pki.Store, pki.Gateway} {
		args = append(args, fmt.Sprintf("--%ss=%s,%s,%s", role, r.host(role, 1), r.host(role, 2), r.host(role, 3)))
	}
	cmd := exec.Command(stet, args...)
	cmd.Env, cmd.Stderr = append(os.Environ(), "STET_DIR="+dir), os.Stderr
	return r, cmd.Run()
}

func (r *rig) host(role pki.Role, n int) string { return fmt.Sprint(r.net, hostBase[role]+n) }

// startNode starts the nth controller, store or gateway.
func (r *rig) startNode(role pki.Role, n int) error {
	name := config.NodeName(role, n)
	ports := map[pki.Role][2]int{
		pki.Controller: {config.ControllerPort, config.ControllerPeerPort}, pki.Store: {config.StorePort, config.StorePeerPort},
		pki.Gateway: {config.GatewayPort, config.GatewayPeerPort},
	}[role]
	cmd := exec.Command(r.stet, string(role), "-o=json", "--config", config.BundlePath(r.dir, name),
		fmt.Sprintf("--listen=%s:%d", r.host(role, n), ports[0]), fmt.Sprintf("--peer-listen=%s:%d", r.host(role, n), ports[1]))
	if role != pki.Gateway {
		cmd.Args = append(cmd.Args, "--dir", filepath.Join(r.dir, name), fmt.Sprint("--as-s3=", *asS3))
	}
	if role == pki.Store {
		cmd.Args = append(cmd.Args, fmt.Sprint("--zone=zone-", n))
	}
	if role == pki.Controller {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", *cores))
	}
	return r.start(name, cmd)
}

// startWorkers starts the nth process of emulated workers, which is known by the name of its first.
func (r *rig) startWorkers(n, count int, zone string) (string, error) {
	host := r.host(pki.Worker, n)
	cmd := exec.Command("/proc/self/exe", fmt.Sprint("--workers=", count), fmt.Sprint("--port=", *port),
		fmt.Sprint("--shrink=", *shrink), fmt.Sprint("--period=", *period), fmt.Sprint("--lease=", *leaseTerm), "--zone="+zone, "emulate", r.dir, host)
	// Each worker reports the processors of its process as its own.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	return hollowName(host, *port), r.start(hollowName(host, *port), cmd)
}

func (r *rig) start(name string, cmd *exec.Cmd) error {
	file, err := os.OpenFile(filepath.Join(r.dir, name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	log, err := cmd.StderrPipe()
	if err == nil {
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		err = cmd.Start()
	}
	if err != nil {
		return errors.Join(err, file.Close())
	}
	r.processes[name] = cmd
	r.readers.Go(func() {
		defer file.Close()
		_ = errors.Join(r.read(io.TeeReader(log, file)), cmd.Wait()) // It was killed, or its log says why not.
	})
	return nil
}

// signal reaches every process whose name begins with prefix.
func (r *rig) signal(prefix string, s syscall.Signal) {
	for name, cmd := range r.processes {
		if strings.HasPrefix(name, prefix) {
			_ = cmd.Process.Signal(s) // It may have ended.
		}
	}
}

func (r *rig) close() {
	r.signal("", syscall.SIGKILL)
	r.readers.Wait()
	if r.reservation != nil {
		r.reservation.Close()
	}
}

// A use is what a process has taken so far.
type use struct {
	cpuSeconds    float64
	memory, files int
}

// use is zero for a process that has ended.
func (r *rig) use(name string) use {
	cmd := r.processes[name]
	if cmd == nil {
		return use{}
	}
	p, err := procfs.NewProc(cmd.Process.Pid)
	if err != nil {
		return use{}
	}
	stat, _ := p.Stat()
	files, _ := p.FileDescriptorsLen()
	return use{stat.CPUTime(), stat.ResidentMemory(), files}
}

// seconds adds up the processor time of each role, and has that of each controller apart. "hollow" is the emulators.
func (r *rig) seconds() map[string]float64 {
	all := map[string]float64{}
	for name := range r.processes {
		role, _, _ := strings.Cut(name, "-")
		if role == string(pki.Controller) {
			role = name
		}
		all[role] += r.use(name).cpuSeconds
	}
	return all
}
