package volume

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/priority"
	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/host/devnum"
)

// ServerName is the name under which any program with this package becomes a block server.
const ServerName = "stet-volume"

// init does not wait for main, because the packages that are initialized after this one
// would take most of the server's time to start, and of its memory.
func init() {
	if os.Args[0] == ServerName {
		serve()
	}
}

const failurePrefix = "failed: "

// A serverConfig is what a block server is told.
type serverConfig struct {
	Dir            string
	Size, Overflow int64
	// Present is the blocks of the base. Image and Shown are as in a fetcher.
	Present, Image, Shown page.Ranges
	History               []byte
	LoadAfter             time.Duration
	Hurried, Brief, Lazy  bool
	// Mirrored is the blocks that the block file has from a [Mirror].
	Mirrored page.Ranges
	Sums     blockSums
}

// serve is the body of the block server process. It does not return.
func serve() {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	_ = priority.Raise() // The worker has warned of a refusal.
	protect()
	// A small heap is for a server at rest. In a restore it would spend a quarter of its time on collections.
	debug.SetGCPercent(400)
	time.AfterFunc(evictAfter/2, func() { debug.SetGCPercent(50) })
	c, err := configure()
	must(err)
	file, err := openBlockFile(filepath.Join(c.Dir, blocksFile), os.O_RDWR|os.O_CREATE)
	must(err)
	cache, err := newHostCache(file)
	must(err)
	if n := len(c.Present); n > 0 && c.Present[n-1].End > uint64(c.Size) {
		die(errors.New("the saved volume is larger than its size"))
	}
	early, recent := parseHistory(c.History)
	blocks := &overflow{disk: cache, limit: uint64(c.Overflow)}
	fs := &diskFS{disk: newDisk(uint64(c.Size), blocks, c.Present), history: newHistory(recent)}
	ctl := &control{diskFS: fs, dir: c.Dir, overflow: blocks, overflowed: make(chan struct{}, 1)}
	fs.store = ctl.write
	ctl.counterFD, err = unix.MemfdCreate("changes", unix.MFD_CLOEXEC)
	must(errors.Join(err, unix.Ftruncate(ctl.counterFD, page.Size)))
	shared, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", ctl.counterFD), os.O_RDWR, 0)
	must(err)
	fs.changes, err = mapCounter(shared)
	must(err)
	blocks.memory = sharedBlocks{shared}
	go func() {
		for range ctl.overflowed {
			ctl.emptyOverflow()
		}
	}()

	f := &fetcher{
		disk: fs.disk, base: &customer{dir: c.Dir, stuck: ctl.freeWorker}, image: c.Image, shown: c.Shown,
		fail: die, orHold: ctl.orHold, hasRoom: func() bool { return room.Of(c.Dir).Free > stripeSize }, shared: fs.changes, inFlight: map[uint64]chan struct{}{},
	}
	fs.fetcher = f
	f.done.Store(len(f.eager(page.Range{End: f.disk.size})) == 0)
	fs.disk.useMirror(c.Mirrored, c.Sums)
	if c.Mirrored.Len() > bulkFill { // Its refill of the page cache will have many reads under way.
		runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), min(runtime.NumCPU(), mostParts)))
	}
	c.Sums = nil // The disk lets go of them.
	ctl.load = sync.OnceFunc(func() { go f.loadAll(recent) })
	if c.Lazy {
		f.allowance.Store(int64(c.Present.Subtract(c.Shown).Len() / 2))
		f.overdrawn = sync.OnceFunc(func() { ctl.load(); go f.hurryWhenStarved(ctl.load) })
	}
	go f.fetchAhead(early)
	if f.hurried.Store(c.Hurried); c.Hurried {
		ctl.load()
	}
	if !c.Brief && !c.Lazy {
		time.AfterFunc(c.LoadAfter, ctl.load)
		go f.hurryWhenStarved(ctl.load)
	}
	go func() { die(cache.tend()) }()

	// The mount is in this process's own namespace, and goes when the process does.
	var mount *fuse.Server
	must(devnum.Guard(func() (err error) {
		mount, err = fs.mount(filepath.Join(c.Dir, fuseDir))
		return err
	}))
	l, err := listen(c.Dir, socketFile)
	must(err)
	go ctl.accept(l)
	_, err = os.Stdout.WriteString("\n")
	must(err)
	// This goroutine is tied to its thread until the initialization ends, which would cost each request a switch.
	go func() {
		mount.Serve()
		die(errors.New("the FUSE connection was closed"))
	}()
	select {}
}

// die ends the server, which fails the volume. The worker finds err in the log.
func die(err error) {
	fmt.Fprintf(os.Stderr, "%s%v\n", failurePrefix, err)
	os.Exit(1)
}

func must(err error) {
	if err != nil {
		die(err)
	}
}

// control answers one worker at a time. A new connection ends the one before it,
// and gives up any cut that it left open.
type control struct {
	*diskFS
	load      func()
	counterFD int
	dir       string
	overflow  *overflow
	// overflowed says that it may have been given blocks.
	overflowed chan struct{}
	// growing is held from the check of a write until it is stored, and guards leastHeld.
	growing sync.Mutex
	// leastHeld is the least that the volume has had of the disk under [room.NoOverdraft], or 0.
	leastHeld int64

	mu       sync.Mutex // guards what follows
	current  *wire
	marks    int
	marked   uint64        // the counter when the oldest change of the open cut was still to come
	last     uint64        // and at the last mark
	patience time.Duration // See firstPatience.
}

// freeWorker ends the volume for the sake of a killed worker that may be waiting for it. Most likely that
// was restoring an actor, so a volume that has been cut, and has work to lose, lets the others go first.
func (c *control) freeWorker(stuckFor time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.marks == 0 || stuckFor > 500*time.Millisecond {
		die(errors.New("the worker was killed while it waited for a block"))
	}
}

func (c *control) accept(l net.Listener) {
	for {
		conn, err := l.Accept()
		must(err)
		c.mu.Lock()
		if c.current != nil {
			c.current.Close()
		}
		c.current = newWire(conn)
		c.changes.setPressure(room.Ample) // This worker may be of a release that would not notice a voided cut.
		c.changes.setReadsOverflow(false)
		must(c.disk.release(false))
		go c.serve(c.current)
		c.mu.Unlock()
	}
}

func (c *control) serve(w *wire) {
	for {
		var h header
		var r request
		if w.dec.Decode(&h) != nil || w.dec.Decode(&r) != nil {
			return
		}
		answer, err := c.do(w, r)
		if err != nil {
			h.Error = err.Error()
		}
		if w.send(h, answer) != nil {
			return
		}
	}
}

// smallCut is how much a cut may have for its mark to bring its layout, in the pause.
const smallCut = 8 << 20

func (c *control) do(w *wire, r request) (answer reply, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current != w {
		return answer, errors.New("another worker has attached")
	}
	answer.Fetching, answer.Counter = !c.fetcher.done.Load(), c.counterFD
	answer.Resaves, answer.ResavesDiscards = true, true
	if r == requestCommit || r == requestCommitAndMark {
		must(c.disk.release(true))
		c.marked, c.patience = c.last, 0
	}
	switch r {
	case requestStatus, requestCommit:
	case requestHurry:
		c.fetcher.hurried.Store(true)
		c.load()
	case requestLoad:
		c.load()
	case requestMark, requestCommitAndMark:
		must(c.disk.mark())
		c.changes.setVoided(false)
		c.last, _ = c.changes.load()
		c.marks++
		if due := c.history.seal(); !due && c.last-c.marked <= smallCut {
			answer.Layout, err = c.layout()
			answer.HasLayout = true
		}
	case requestLayout:
		if answer.Layout, err = c.layout(); c.history.seal() {
			answer.Layout.History = c.history.save()
		}
	case requestResave:
		c.disk.resave()
	case requestAbandon:
		must(c.disk.release(false))
	default:
		err = fmt.Errorf("unknown request %d", r)
	}
	return answer, err
}

func (c *control) layout() (layout, error) {
	if c.changes.isVoided() { // An error would fail the volume.
		return layout{}, nil
	}
	l, err := c.disk.layout()
	if held := c.overflow.ranges(); len(held) > 0 {
		if l.Held = held.Intersect(l.slots(c.disk.size)); len(l.Held) > 0 && !c.changes.readsOverflow() {
			return layout{}, errors.New("the host's disk is full, and this worker's release cannot read the blocks that wait for room")
		}
	}
	c.fetcher.coverImage(&l)
	return l, err
}
