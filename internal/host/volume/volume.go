package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/statefile"
)

// Space names the volume's blocks in a generation.
const Space = "volume"

// The limits of [Config.Size].
const (
	MinSize = 64 << 20
	MaxSize = 1 << 40
)

var (
	// ErrGone reports that there is no working volume to attach to.
	ErrGone = errors.New("volume is gone")
	// ErrClosed is the failure of a volume that was aborted or closed.
	ErrClosed = errors.New("volume is closed")
)

// Config describes a volume.
type Config struct {
	// ID is the actor's, and Epoch its instance's.
	ID    string
	Epoch uint64
	// Device is the number that the files had, or zero for one that comes from ID.
	// If it is in use, they get another: see [Volume.Rehearsal].
	Device uint64
	// Older says what to do if an older copy of the actor on this machine has that number.
	Older Older
	// Dir holds the blocks and the mount. It is made private.
	Dir string
	// Size is in bytes, and never changes for an actor.
	Size int64
	// Overflow is how many bytes of blocks may wait in memory while the host's disk has no room.
	Overflow int64
	// Base opens the saved blocks. Nil makes a new file system.
	Base Opener
	// Lost, Fetched and Bulk are as in a [Source].
	Lost    func(error) bool
	Fetched func()
	Bulk    func(context.Context) context.Context
	// History is the content of [HistorySpace] beside them, if any.
	History []byte
	// Unlinked is the content of [UnlinkedSpace] beside them, if any.
	Unlinked []byte
	Check    Check
	// Grow says that the base is an [Image] alone, whose file system is to be extended to Size.
	Grow bool
	// Revive lists inodes that were deleted but in use at the base's cut. Files
	// wait for a [Revival], and directories are freed.
	Revive []uint64
	// LoadAfter delays the fetching of blocks that nothing has asked for yet, unless
	// [Volume.Load] comes first.
	LoadAfter time.Duration
	// Lazy takes the place of LoadAfter for a base that stays near. The load then begins only once half of that has been read.
	Lazy bool
	// Brief says that the volume is about to be thrown away. It takes a spare device, and fetches only the blocks that are read.
	Brief bool
	// Hurried is like a [Volume.Hurry] before the mount.
	Hurried bool
	// Mirror, if not nil, has forgotten all that differs from the base. The caller must only close it afterwards.
	Mirror *Mirror
	// Server, if not nil, has been launched for Dir.
	Server *Server
}

// A Volume is a mounted file system and its block server. Goroutines may share it,
// but it has one Prepare and one Cut at a time.
type Volume struct {
	dir          string
	state        state
	root         *os.File // opened before any write, so that syncfs reports every failed one
	blocks       *blockFile
	shared       *os.File // has the counter and the overflow, or is nil
	errors       *os.File // the file system's count of them
	process      *os.File // a pidfd of the server
	server       *wire
	supplier     *supplier
	changes      *counter
	resavesAll   bool
	local        chan struct{} // closed, in the turn for asking, once the server needs its base no more
	hurried      chan struct{} // signalled once a volume that may be lazy has been told to load
	cutOpen      atomic.Bool
	withheld     atomic.Int64                       // the blocks of the last Withhold
	atCut        atomic.Int64                       // the bytes that the device had taken at the last cut
	stopFlushing atomic.Pointer[context.CancelFunc] // of the latest Prepare
	saved        saved
	trimmed      trimmed
	reads        reads
	unlinked     unlinked
	// Turns for calls on the file system and on the server, which may have been abandoned.
	syncing, asking chan struct{}
	// holding is the turn for having a file of the actor's open, which a cut keeps to itself: a last close frees a deleted file.
	holding chan struct{}

	failed context.Context
	cancel context.CancelCauseFunc
	close  func() error
}

// Open mounts a new volume in place of any that is in c.Dir. With a base it waits
// for the first blocks, for as long as ctx allows, unless they are lost.
func Open(ctx context.Context, c Config) (_ *Volume, err error) {
	if c.Size < MinSize || c.Size > MaxSize {
		return nil, fmt.Errorf("open volume: size of %d bytes is out of range: use 64MiB to 1TiB", c.Size)
	}
	c.Size = int64(page.Floor(uint64(c.Size)))
	if err := errors.Join(os.MkdirAll(c.Dir, 0o700), os.Chmod(c.Dir, 0o700), Destroy(c.Dir)); err != nil {
		return nil, fmt.Errorf("open volume: %w", err)
	}
	if c.Dir, err = Resolve(c.Dir); err != nil {
		return nil, fmt.Errorf("open volume: %w", err)
	}
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	v, err := open(ctx, c, giveUp)
	if err != nil {
		if cause := context.Cause(ctx); errors.Is(cause, errBlocksLost) {
			err = cause
		} else if !errors.Is(err, ctx.Err()) {
			err = errors.Join(ctx.Err(), err)
		}
		return nil, errors.Join(fmt.Errorf("open volume: %w", err), Destroy(c.Dir))
	}
	return v, nil
}

// Resolve returns the absolute path, with no links, by which a block server knows a directory.
func Resolve(dir string) (string, error) {
	abs, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(abs)
}

func open(ctx context.Context, c Config, giveUp func(error)) (_ *Volume, err error) {
	mount := filepath.Join(c.Dir, mountDir)
	if err := errors.Join(os.Mkdir(mount, 0o700), os.Mkdir(filepath.Join(c.Dir, fuseDir), 0o700)); err != nil {
		return nil, err
	}
	v, err := newVolumeIn(c.Dir, Source{Base: c.Base, Lost: c.Lost, Fetched: c.Fetched, Bulk: c.Bulk})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			v.cancel(err)
		}
	}()
	unwatch := v.supplier.onLoss(giveUp)
	defer unwatch()
	var base page.Space
	if c.Base != nil {
		if base, err = v.supplier.insistOnBase(ctx); err != nil {
			return nil, err
		}
	}
	st := state{Size: c.Size, Lazy: c.Lazy}
	told := serverConfig{Dir: c.Dir, Size: c.Size, Overflow: c.Overflow, History: c.History, LoadAfter: c.LoadAfter, Hurried: c.Hurried, Brief: c.Brief, Lazy: c.Lazy}
	told.Mirrored, told.Sums = c.Mirror.handOver(c.Dir)
	for _, r := range told.Mirrored {
		v.supplier.noteSent(r)
	}
	if err := startServer(ctx, c, base, told, &st); err != nil {
		return nil, err
	}
	// Only the server's end wakes a call that waits for a block.
	pid := st.Pid
	stop := context.AfterFunc(ctx, func() { _ = killServer(pid, c.Dir) })
	err = mountDevice(ctx, c, &st, mount)
	if unwatch(); !stop() {
		return nil, ctx.Err()
	}
	if err != nil {
		return nil, explain(c.Dir, err)
	}
	noteNoUnlinked(c.Dir)
	v.reads.settled.direct.Store(directReadStamp())
	st.Mounted = true
	if err := st.save(c.Dir); err != nil {
		return nil, err
	}
	return v, v.attach(st)
}

// newVolumeIn returns a volume that only supplies blocks so far.
func newVolumeIn(dir string, from Source) (v *Volume, err error) {
	v = &Volume{dir: dir, local: make(chan struct{}), hurried: make(chan struct{}, 1), syncing: make(chan struct{}, 1), asking: make(chan struct{}, 1), holding: make(chan struct{}, 1)}
	v.failed, v.cancel = context.WithCancelCause(context.Background())
	v.trimmed.at = time.Now() // The first trim reads every group's bitmap, which a restore can do without.
	v.supplier, err = supply(v.failed, dir, from)
	return v, err
}

func mountDevice(ctx context.Context, c Config, st *state, mount string) error {
	dev, err := attachLoop(ctx, c, st)
	if err != nil {
		return err
	}
	defer dev.Close()
	if c.Base == nil {
		if err := format(ctx, dev.Name(), c.Size); err != nil {
			return err
		}
		if err := mountExt4(dev.Name(), mount); err != nil {
			return err
		}
		root := filepath.Join(mount, rootDir)
		return errors.Join(makeSpares(mount), os.Mkdir(root, 0o755), os.Chmod(root, 0o755))
	}
	linked, err := mend(ctx, c, dev)
	if err != nil {
		return err
	}
	if err := mountExt4(dev.Name(), mount); err != nil {
		return err
	}
	return checkLinked(mount, linked)
}

// Attach takes over the volume that an earlier process opened in dir. The next cut
// includes any that was left open. After [ErrGone], call [Destroy].
func Attach(dir string, from Source) (*Volume, error) {
	dir, err := Resolve(dir)
	if err != nil {
		return nil, errors.Join(ErrGone, err)
	}
	st, err := loadState(dir)
	if err != nil {
		return nil, err
	}
	if !st.Mounted {
		return nil, ErrGone
	}
	v, err := newVolumeIn(dir, from)
	if err == nil {
		err = v.attach(st)
	}
	if err != nil {
		v.cancel(err)
		return nil, errors.Join(ErrGone, err)
	}
	return v, nil
}

func (v *Volume) attach(st state) (err error) {
	v.state = st
	if v.server, err = dial(v.dir, socketFile); err != nil {
		return explain(v.dir, err)
	}
	var rootErr, blocksErr, errorsErr, processErr error
	v.process, processErr = v.watchServer()
	v.Continue()
	v.root, rootErr = os.Open(v.Path())
	v.blocks, blocksErr = openBlockFile(filepath.Join(v.dir, blocksFile), os.O_RDONLY)
	v.errors, errorsErr = os.Open(fmt.Sprintf("/sys/fs/ext4/loop%d/errors_count", st.Loop))
	// A sandbox in another actor can mount a proc without covers, in which this directory would tell which blocks are in use.
	_ = os.Chmod(fmt.Sprint("/proc/fs/ext4/loop", st.Loop), 0o500) // A volume that is gone fails below.
	release := func() {
		v.server.Close()
		v.root.Close()
		v.blocks.file.Close()
		v.errors.Close()
		v.shared.Close()
		v.process.Close()
	}
	if err := errors.Join(rootErr, blocksErr, errorsErr, processErr, v.ext4Errors(), v.limitDirty(0), v.unlinked.load(v.dir, st.Loop), v.greet()); err != nil {
		release()
		return err
	}
	v.close = sync.OnceValue(func() error {
		v.Abort()
		release()
		return Destroy(v.dir)
	})
	go v.watchFetching()
	go v.watchLosses()
	return nil
}

// watchServer fails the volume when the server ends, unless the result has been closed.
func (v *Volume) watchServer() (*os.File, error) {
	fd, err := unix.PidfdOpen(v.state.Pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, explain(v.dir, errServerEnded)
	}
	process := os.NewFile(uintptr(fd), "block server")
	conn, err := process.SyscallConn()
	if err == nil {
		go func() {
			ended := func(fd uintptr) bool {
				n, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
				return n > 0
			}
			if conn.Read(ended) == nil {
				v.cancel(explain(v.dir, errServerEnded))
			}
		}()
	}
	return process, err
}

// Continue lets the block server go on, in case a signal has stopped it. One that runs does not notice.
func (v *Volume) Continue() {
	if conn, err := v.process.SyscallConn(); err == nil { // Each of these fails only as the volume does.
		_ = conn.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), unix.SIGCONT, nil, 0) })
	}
}

// greet checks that the server answers, which one that is dying or stopped does not, and maps its counter.
func (v *Volume) greet() error {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	answer, err := v.request(ctx, requestStatus)
	if err != nil {
		return err
	}
	if v.resavesAll = answer.ResavesDiscards; answer.Counter == 0 {
		return nil
	}
	if v.shared, err = os.OpenFile(fmt.Sprintf("/proc/%d/fd/%d", v.state.Pid, answer.Counter), os.O_RDWR, 0); err != nil {
		return err
	}
	if v.changes, err = mapCounter(v.shared); err == nil {
		v.changes.setReadsOverflow(true)
	}
	return err
}

// Destroy removes whatever is left of the volume in dir, at any stage, from any mount
// namespace. It removes its own files from dir, and nothing else. A sandbox that
// still uses the volume sees errors, and leaves an unbound loop device when it ends.
func Destroy(dir string) error {
	dir, err := Resolve(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	st, err := loadState(dir)
	if err != nil {
		return err
	}
	if err := killServer(st.Pid, dir); err != nil {
		return err
	}
	mount := filepath.Join(dir, mountDir)
	if err := unix.Unmount(mount, unix.MNT_DETACH); err != nil && !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("unmount volume: %w", err)
	}
	remove := func(names ...string) (err error) {
		for _, name := range names {
			if e := os.Remove(filepath.Join(dir, name)); !errors.Is(e, fs.ErrNotExist) {
				err = errors.Join(err, e)
			}
		}
		return err
	}
	// Removing a mount point also detaches its copies in other namespaces.
	err = remove(mountDir, fuseDir)
	if err == nil && st.Loop != 0 {
		err = removeLoop(st.Loop, st.Pid)
	}
	if err != nil {
		return err
	}
	return remove(blocksFile, socketFile, baseSocketFile, logFile, unlinkedFile+statefile.Draft, unlinkedFile, stateFile+statefile.Draft, stateFile)
}

// Path returns the directory that holds the actor's files.
func (v *Volume) Path() string { return filepath.Join(v.dir, mountDir, rootDir) }

// Rehearsal reports that the files have another device number than they had, because an older
// copy of the actor on this machine has that one. See [Rehearse].
func (v *Volume) Rehearsal() bool { return v.state.Rehearsal }

// Err returns why the volume has failed, or nil. It never goes back to nil.
func (v *Volume) Err() error { return context.Cause(v.failed) }

// Failed is closed once Err is not nil.
func (v *Volume) Failed() <-chan struct{} { return v.failed.Done() }

// fail makes err final, also for whoever attaches later, and returns the first failure.
func (v *Volume) fail(err error) error {
	if v.Err() == nil {
		v.cancel(explain(v.dir, err))
		_ = killServer(v.state.Pid, v.dir) // Destroy tries again, and reports
	}
	return v.Err()
}

// Fetching reports whether the volume may still need its base. It never blocks.
func (v *Volume) Fetching() bool {
	select {
	case <-v.local:
		return false
	default:
		return true
	}
}

// Load fetches all the blocks that are still in the base, and returns once they are
// local. The fetching goes on after ctx has ended. It is gentle, but a volume whose user
// misses many blocks loads at full speed, and without being asked.
func (v *Volume) Load(ctx context.Context) error {
	if _, err := v.request(ctx, requestLoad); err != nil {
		return err
	}
	select {
	case <-v.local:
		return nil
	case <-v.Failed():
		return v.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// AwaitLocal returns once [Volume.Fetching] is false, or ctx ends.
func (v *Volume) AwaitLocal(ctx context.Context) { _ = chans.Await(ctx, v.local) }

// Hurry begins to fetch all the blocks that are still in the base, at full speed.
func (v *Volume) Hurry(ctx context.Context) error {
	_, err := v.request(ctx, requestHurry)
	chans.Signal(v.hurried)
	return err
}

// watchFetching keeps Fetching up to date, as every request does.
func (v *Volume) watchFetching() {
	const loadingPoll = 100 * time.Millisecond
	period := loadingPoll
	if v.state.Lazy { // It may stay so for good.
		period = 5 * time.Second
	}
	for v.Fetching() && v.Err() == nil {
		_, _ = v.request(context.Background(), requestStatus)
		select {
		case <-v.hurried:
			period = loadingPoll
		case <-v.failed.Done():
		case <-time.After(period):
		}
	}
	v.supplier.rest()
}

// watchLosses fails the volume when a read waits for blocks that will never come, so that its actor is restored.
func (v *Volume) watchLosses() {
	for {
		select {
		case <-v.Failed():
			return
		case err := <-v.supplier.losses:
			if reads, _ := v.inFlight(); reads > 0 {
				_ = v.fail(err)
			}
		}
	}
}

func (v *Volume) request(ctx context.Context, r request) (*reply, error) {
	reply := new(reply)
	err := v.await(ctx, v.asking, func() error {
		if err := v.server.call(r, reply); err != nil {
			return fmt.Errorf("block server: %w", err)
		}
		if !reply.Fetching && v.Fetching() {
			close(v.local)
		}
		return nil
	})
	return reply, err
}

// takeTurn waits for those that have the same turn. Receiving from it passes it on.
func (v *Volume) takeTurn(ctx context.Context, turn chan struct{}) error {
	if err := cmp.Or(v.Err(), ctx.Err()); err != nil {
		return err
	}
	select {
	case turn <- struct{}{}:
		return nil
	case <-v.Failed():
		return v.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// await makes a call that cannot be interrupted, after those that have the same turn,
// and stops waiting for it when ctx ends. If the call fails, so does the volume.
func (v *Volume) await(ctx context.Context, turn chan struct{}, call func() error) error {
	if err := v.takeTurn(ctx, turn); err != nil {
		return err
	}
	done := make(chan struct{})
	go func() {
		if err := call(); err != nil {
			_ = v.fail(err)
		}
		<-turn
		close(done)
	}()
	select {
	case <-done:
	case <-v.Failed():
	case <-ctx.Done():
		return ctx.Err()
	}
	return v.Err()
}

// Abort fails the volume, drops its unwritten data, and wakes with an error whatever
// waits for it. Kill the actor first, so that it never sees that error.
func (v *Volume) Abort() {
	_ = shutDown(v.root) // only saves time and kernel messages
	v.cancel(ErrClosed)
	_ = killServer(v.state.Pid, v.dir) // Destroy tries again, and reports
}

// Close aborts the volume and removes it, with all that was not committed.
// Close its sandbox first, or at the same time.
func (v *Volume) Close() error { return v.close() }
