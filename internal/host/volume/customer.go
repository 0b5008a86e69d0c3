package volume

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A customer is the server's side. Goroutines may share it.
type customer struct {
	dir string
	// stuck is called, again and again, while an order waits and its worker is killed but cannot end.
	stuck func(since time.Duration)

	mu     sync.Mutex
	idle   []*wire
	worker int // the last that answered
}

// order passes the blocks to put.
func (c *customer) order(o order, put func([]byte, uint64) error) error {
	w, err := c.connect()
	if err != nil {
		return err
	}
	if err := errors.Join(w.enc.Encode(o), w.out.Flush()); err != nil {
		w.Close()
		return err
	}
	receiver := receive
	if o.bulk() {
		receiver = receiveAhead
	}
	if err := receiver(w.in, put); err != nil {
		w.Close()
		return err
	}
	const mostIdle = 4
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.idle) == mostIdle {
		return w.Close()
	}
	c.idle = append(c.idle, w)
	return nil
}

func (c *customer) connect() (*wire, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.idle) - 1; n >= 0 {
		w := c.idle[n]
		c.idle = c.idle[:n]
		return w, nil
	}
	w, err := dial(c.dir, baseSocketFile)
	if err != nil {
		return nil, fmt.Errorf("reach the worker: %w", err)
	}
	if raw, err := w.Conn.(*net.UnixConn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				c.worker = int(peer.Pid)
			}
		})
	}
	return w, nil
}

// watch looks after the worker until stop is called. A worker's thread that waits for a block cannot be
// killed, and its successor cannot start, so nobody would ever supply that block.
func (c *customer) watch() (stop func()) {
	const period = 100 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	timer := time.AfterFunc(period, func() {
		for since := time.Now(); ctx.Err() == nil; time.Sleep(period) {
			c.mu.Lock()
			worker := c.worker
			if c.mu.Unlock(); cannotEnd(worker) {
				c.stuck(time.Since(since))
			} else {
				since = time.Now()
			}
		}
	})
	return func() { timer.Stop(); cancel() }
}

// cannotEnd reports whether a process is ending, and has a thread in an uninterruptible wait.
func cannotEnd(pid int) bool {
	const exiting, killPending = 0x4, 1 << (unix.SIGKILL - 1) // PF_EXITING
	read := func(thread string) (state byte, ending bool) {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread))
		fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
		if len(fields) < 29 {
			return 0, false
		}
		flags, _ := strconv.ParseUint(string(fields[6]), 10, 64)
		pending, _ := strconv.ParseUint(string(fields[28]), 10, 64)
		return fields[0][0], flags&exiting != 0 || pending&killPending != 0
	}
	if _, ending := read(strconv.Itoa(pid)); !ending {
		return false
	}
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return slices.ContainsFunc(threads, func(t os.DirEntry) bool { state, _ := read(t.Name()); return state == 'D' })
}
