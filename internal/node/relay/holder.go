package relay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/timers"
)

// The holder is a process that does nothing but hold copies of a worker's sockets, and give them to
// the next worker. It may be of an earlier release, so its protocol must not change: a message
// is a key of keySize bytes, alone to drop a socket, and with a record and a descriptor to hold one.
// It ends its list for a new worker with a key alone.
const (
	holderName, holderSocket = "stet-sockets", "sockets"
	keySize, maxMessage      = 26, 4 << 10
	// holderTimeout bounds each exchange. A holder that takes longer is replaced.
	holderTimeout = 2 * time.Second
	// heirTimeout takes its place at a restart, where there is no second try.
	heirTimeout = 10 * time.Second
	// holderVariable gives it the path of its socket.
	holderVariable = "STET_SOCKETS"
)

func init() { reexec.Register(holderName, hold) }

// A held is a message with its descriptor, or -1.
type held struct {
	message []byte
	fd      int
}

func (h held) key() string { return string(h.message[:keySize]) }

func (h held) send(conn *net.UnixConn) error {
	var rights []byte
	if h.fd >= 0 {
		rights = unix.UnixRights(h.fd)
	}
	_, _, err := conn.WriteMsgUnix(h.message, rights, nil)
	return err
}

func receiveHeld(conn *net.UnixConn) (held, error) {
	message, control := make([]byte, maxMessage), make([]byte, unix.CmsgSpace(4))
	n, controlled, _, _, err := conn.ReadMsgUnix(message, control)
	if err == nil && n < keySize {
		err = net.ErrClosed
	}
	if err != nil {
		return held{}, err
	}
	h := held{append([]byte(nil), message[:n]...), -1}
	if parts, _ := unix.ParseSocketControlMessage(control[:controlled]); len(parts) == 1 {
		if fds, _ := unix.ParseUnixRights(&parts[0]); len(fds) == 1 {
			h.fd = fds[0]
		}
	}
	return h, nil
}

// hold is the holder. Actors wait for the next worker without limit, so it ends only once it is empty, or no worker can find it.
func hold() {
	path := os.Getenv(holderVariable)
	own, _ := os.Stat(path) // Nil is the same as no file.
	continueOnCalls(0)
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM)
	inherited, err := net.FileListener(os.Stdin)
	if err != nil {
		return
	}
	l, all := inherited.(*net.UnixListener), map[string]held{}
	for first := true; first || len(all) > 0; first = false {
		_ = l.SetDeadline(time.Now().Add(longPatience)) // It is open.
		worker, err := l.AcceptUnix()
		if now, _ := os.Stat(path); err != nil && os.SameFile(own, now) {
			time.Sleep(flushStep)
			continue
		} else if err != nil {
			return
		}
		for _, h := range all {
			_ = h.send(worker) // A worker that has gone is noticed below.
		}
		_ = held{make([]byte, keySize), -1}.send(worker)
		for h, err := receiveHeld(worker); err == nil; h, err = receiveHeld(worker) {
			if old, ok := all[h.key()]; ok {
				unix.Close(old.fd)
				delete(all, h.key())
			}
			if h.fd >= 0 {
				all[h.key()] = h
			}
		}
		worker.Close()
	}
	_ = os.Remove(filepath.Join(filepath.Dir(path), inventoryFile)) // There may be none.
}

// continueOnCalls has each connection to a listener continue this process, if it is stopped.
func continueOnCalls(listener uintptr) {
	for _, set := range [][2]int{{unix.F_SETSIG, int(unix.SIGCONT)}, {unix.F_SETOWN, os.Getpid()}, {unix.F_SETFL, unix.O_ASYNC | unix.O_NONBLOCK}} {
		if _, err := unix.FcntlInt(listener, set[0], set[1]); err != nil {
			return
		}
	}
}

// A holder is a worker's link to that process, which it starts when first needed. A nil one holds nothing.
type holder struct {
	dir *os.File

	mu   sync.Mutex
	conn *net.UnixConn
	// forsaken says that one has been given up, which may yet run and wait at its socket.
	forsaken bool
	// all has the worker's own descriptors, for a holder that must be replaced.
	all       map[string]held
	inventory inventory
}

// openHolder returns the sockets that the last worker in dir has left, which count as held. If no holder answers, lost has the stakes that one had.
func openHolder(dir string) (_ *holder, found []held, lost []stake, err error) {
	h := &holder{all: map[string]held{}, inventory: newInventory()}
	if h.dir, err = os.Open(dir); err != nil {
		return nil, nil, nil, err
	}
	if found, err = h.connect(heirTimeout); err != nil { // Mostly there is neither.
		lost, _ = statefile.Load[[]stake](filepath.Join(dir, inventoryFile))
	}
	h.inventory.stale = true
	for _, one := range found {
		h.all[one.key()] = one
		h.inventory.add(one)
	}
	return h, found, lost, nil
}

// address is short however long the directory's path is.
func (h *holder) address() *net.UnixAddr {
	return &net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("/proc/self/fd/%d/%s", h.dir.Fd(), holderSocket)}
}

func (h *holder) connect(timeout time.Duration) (found []held, err error) {
	conn, err := net.DialUnix("unixpacket", nil, h.address())
	if err != nil {
		return nil, err
	}
	for {
		_ = conn.SetReadDeadline(time.Now().Add(timeout)) // It is open.
		one, err := receiveHeld(conn)
		if err != nil {
			conn.Close()
			h.forsaken = true
			return found, err
		} else if len(one.message) == keySize {
			h.conn, h.forsaken = conn, false
			return found, nil
		} else if one.fd >= 0 {
			found = append(found, one)
		}
	}
}

func (h *holder) start(timeout time.Duration) error {
	path, err := filepath.Abs(filepath.Join(h.dir.Name(), holderSocket))
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	l, err := net.ListenUnix("unixpacket", h.address())
	if err != nil {
		return err
	}
	l.SetUnlinkOnClose(false)
	defer l.Close()
	listener, err := l.File()
	if err != nil {
		return err
	}
	defer listener.Close()
	cmd := reexec.Command(holderName)
	cmd.Stdin, cmd.Dir, cmd.Env = listener, "/", append(os.Environ(), holderVariable+"="+path)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // and no signal at the worker's death
	if err := cmd.Start(); err != nil {
		return err
	}
	go cmd.Wait() //nolint:errcheck // Its end shows on the connection.
	if _, err = h.connect(timeout); err != nil {
		return err
	}
	for _, one := range h.all {
		err = errors.Join(err, h.sendLocked(one))
	}
	return err
}

func (h *holder) sendLocked(one held) error {
	if h.conn == nil {
		return net.ErrClosed
	}
	_ = h.conn.SetWriteDeadline(time.Now().Add(holderTimeout)) // It is open.
	err := one.send(h.conn)
	if err != nil {
		h.conn.Close()
		h.conn, h.forsaken = nil, true
	}
	return err
}

// hold has a socket outlive this process. Fd must stay open until drop. A failure costs only that.
func (h *holder) hold(key string, record []byte, fd int) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.all[key] = held{append([]byte(key), record...), fd}
	h.inventory.add(h.all[key])
	if h.sendLocked(h.all[key]) == nil {
		return
	}
	if err := h.start(holderTimeout); err != nil {
		slog.Error("connections would not survive a restart of this worker", "error", err)
	}
}

// update replaces the record of a socket, unless that has been dropped.
func (h *holder) update(key string, record []byte) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if old, ok := h.all[key]; ok {
		h.all[key] = held{append([]byte(key), record...), old.fd}
		_ = h.sendLocked(h.all[key]) // Mend starts another.
	}
}

func (h *holder) drop(key string) {
	if h == nil {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.all, key)
	h.inventory.remove(key)
	_ = h.sendLocked(held{[]byte(key), -1}) // Mend starts another.
}

// watch mends it until ctx ends.
func (h *holder) watch(ctx context.Context) {
	for timers.Sleep(ctx, time.Second) == nil {
		h.mend(holderTimeout)
	}
}

// mend replaces a holder that has ended or was too slow, if there is anything to hold.
func (h *holder) mend(timeout time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.all) == 0 && h.forsaken {
		_ = unix.Unlinkat(int(h.dir.Fd()), holderSocket, 0) // Otherwise the next worker empties it.
		h.forsaken = false
	}
	if len(h.all) == 0 || h.sendLocked(held{make([]byte, keySize), -1}) == nil {
		return
	}
	if err := h.start(timeout); err != nil {
		slog.Error("connections would not survive a restart of this worker", "error", err)
	}
}

// close leaves what is held to the next worker.
func (h *holder) close() {
	if h == nil {
		return
	}
	h.mend(heirTimeout)
	h.saveInventory()
	h.mu.Lock()
	defer h.mu.Unlock()
	if clear(h.all); h.conn != nil {
		h.conn.Close()
	}
	h.dir.Close()
}
