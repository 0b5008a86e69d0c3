package task

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/procstat"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
	"github.com/stet-run/stet/internal/host/sandbox"
)

const (
	membarrierGetRegistrations = 1 << 9
	archGetCPUID, archSetCPUID = 0x1011, 0x1012
	archGetComponents          = 0x1022
	archRequestComponent       = 0x1023
	recallShare                = 64 // How many threads are worth another goroutine.
	lastPidFile                = "/proc/sys/kernel/ns_last_pid"
)

// A capturer holds what the threads of one capture have in common. Its maps are fixed
// before the threads are read.
type capturer struct {
	state   *State
	files   *fileref.Table
	procs   map[pidns.HostPID]*Process       // By the host's id.
	parents map[pidns.HostPID]*tracee.Thread // By the host's id of the child.
	threads map[*tracee.Thread]*Thread
	members []*tracee.Thread // All but init.
	// earlier is from the last cut, and learnt is for the next.
	earlier, learnt map[pidns.HostPID]*recall

	init      *tracee.Process
	initCPUs  unix.CPUSet
	initSlice uint64
	initRoot  fileref.ID
	initOOM   int
	initLogin int
	sb        *sandbox.Sandbox
}

// newCapturer reads init and lists the processes.
func newCapturer(g *tracee.Group, sb *sandbox.Sandbox, memo *Memo) (*capturer, error) {
	n, procs := len(memo.threads), len(g.Procs)
	c := &capturer{
		learnt: make(map[pidns.HostPID]*recall, n), state: &State{}, init: g.Procs[0], sb: sb,
		procs: make(map[pidns.HostPID]*Process, procs), parents: make(map[pidns.HostPID]*tracee.Thread, procs), threads: make(map[*tracee.Thread]*Thread, n),
	}
	var err error
	c.initOOM, err = readNumber(c.init.Path("oom_score_adj"))
	c.initLogin = readLogin(c.init)
	attr, attrErr := unix.SchedGetAttr(int(c.init.Pid), 0)
	if err := errors.Join(err, attrErr, unix.SchedGetaffinity(int(c.init.Pid), &c.initCPUs)); err != nil {
		return nil, fmt.Errorf("read init: %w", err)
	}
	if c.state.InitLimits, err = changedLimits(c.init); err != nil {
		return nil, fmt.Errorf("read init: %w", err)
	}
	c.initSlice = attr.Runtime
	if c.initCPUs != memo.initCPUs {
		*memo = Memo{initCPUs: c.initCPUs}
	}
	c.earlier = memo.threads
	c.family(g)
	return c, nil
}

// Capture saves the tasks of a stopped tree whose root is the actor's init.
// It asks the threads only what memo cannot tell, and [Memo.Confirm] updates that.
func Capture(g *tracee.Group, files *fileref.Table, sb *sandbox.Sandbox, memo *Memo) (*State, error) {
	c, err := newCapturer(g, sb, memo)
	if err != nil {
		return nil, err
	}
	c.files = files
	if c.initRoot, err = files.Add(c.init.Path("root")); err != nil {
		return nil, fmt.Errorf("read init: %w", err)
	}
	if err := script.Steps(
		func() error { return c.checkSharing(g.Procs) },
		func() error {
			return parallel.Each(g.Zombies, recallShare, func(z hostproc.Status) error {
				return cmp.Or(c.readStat(c.procs[z.Tgid], z.Tgid, true), c.procs[z.Tgid].noteZombie(z.Tgid))
			})
		},
		func() error { return parallel.Each(c.members, recallShare, c.recall) },
		func() error { return g.QueryEach(c.thread) },
	); err != nil {
		return nil, err
	}
	for _, z := range g.Zombies {
		if z.TracerPid == 0 || z.Threads == 1 && c.procs[z.Tgid].Exited.Status.Signal() != unix.SIGKILL { // Its debugger is its parent.
			continue
		}
		if i := slices.IndexFunc(c.members, func(t *tracee.Thread) bool { return t.Tid == z.TracerPid }); i >= 0 {
			c.procs[z.Tgid].Exited.Debugger = c.members[i].NSTid
		}
	}
	for _, p := range g.Procs[1:] {
		for _, t := range p.Threads {
			if t.Vforked == nil {
				continue
			}
			if err := c.vforking(t); err != nil {
				return nil, err
			}
		}
		if err := c.signals(p); err != nil {
			return nil, err
		}
		if readable() {
			c.readReport(p)
			c.readExecUsers(p)
		}
	}
	memo.learnt = c.learnt
	return c.state, nil
}

// Check returns an error if no restore could rebuild the tree. Call it after the pause.
func (s *State) Check() error {
	_, err := new(*s).Arrange(Order{})
	return err
}

// sharable lists what a process may share with its parent.
var sharable = []struct {
	resource hostproc.Resource
	flag     uint64
	name     string
}{
	{hostproc.AddressSpace, unix.CLONE_VM, "memory"},
	{hostproc.Descriptors, unix.CLONE_FILES, "descriptors"},
	{hostproc.Directories, unix.CLONE_FS, "working directory"},
	{hostproc.Handlers, unix.CLONE_SIGHAND, "signal actions"},
}

// family lists the processes with their relations.
func (c *capturer) family(g *tracee.Group) {
	add := func(s hostproc.Status) *Process {
		parent := c.parents[s.Tgid]
		p := &Process{Pid: s.NSTgid, Session: max(s.NSSid, initPid), Group: max(s.NSPgid, initPid), Parent: parent.Process.NSPid, ParentThread: parent.NSTid}
		c.procs[s.Tgid] = p
		c.state.Processes = append(c.state.Processes, p)
		return p
	}
	for _, p := range g.Procs {
		for _, t := range p.Threads {
			for _, child := range t.Children {
				c.parents[child] = t
			}
		}
		if p == c.init {
			continue
		}
		saved := add(p.Threads[0].Status)
		for _, s := range sharable {
			if p.Threads[0].Shares(s.resource, c.parents[p.Tgid]) {
				saved.Shares |= s.flag
			}
		}
		c.members = append(c.members, p.Threads...)
		for _, t := range p.Threads {
			c.threads[t] = &Thread{Tid: t.NSTid, Debug: t.Debug}
			c.learnt[t.Tid] = &recall{thread: c.threads[t], process: saved}
			saved.Threads = append(saved.Threads, c.threads[t])
		}
	}
	for _, z := range g.Zombies {
		add(z)
	}
}

// checkSharing refuses processes that share something, unless through their parents.
func (c *capturer) checkSharing(procs []*tracee.Process) error {
	for _, s := range sharable {
		for p, other := range tracee.Sharing(s.resource, procs) {
			if !p.Threads[0].Shares(s.resource, c.parents[p.Tgid]) {
				return tracee.Unsupported("pid %d, which shares its %s with pid %d but not with its parent", p.NSPid, s.name, other.NSPid)
			}
		}
	}
	return nil
}

// readStat reads what only the stat file tells.
func (c *capturer) readStat(p *Process, tgid pidns.HostPID, exited bool) error {
	stat, err := hostproc.ReadStat(tgid)
	p.Start, p.Executed = procstat.Start(c.sb, p.Pid, uint64(stat.Start)), stat.Flags&forkedOnly == 0
	if p.ExitSignal = stat.ExitSignal; exited && err == nil {
		p.Exited = &Exited{Status: unix.WaitStatus(stat.ExitCode), Name: stat.Name}
		p.Exited.Credentials, err = readIDs(tgid, c.sb.IDMap())
	}
	return err
}

func readNumber(path string) (int, error) {
	b, err := hostproc.ReadFile(path)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(string(bytes.TrimSpace(b)))
}

// readLogin returns the host's id of the user who logged in, or 0 on a kernel that keeps none.
func readLogin(p *tracee.Process) int {
	uid, _ := readNumber(p.Path("loginuid"))
	return uid
}

// thread returns the query that saves one thread, and with its caller the process.
func (c *capturer) thread(t *tracee.Thread) (tracee.Query, error) {
	p, now := t.Process, c.learnt[t.Tid]
	if p == c.init && readable() || now != nil && now.done {
		return tracee.Query{}, nil
	}
	var s, more script.Script
	if t == p.Caller() && !readable() {
		c.queryReports(&s, p)
	}
	if p == c.init {
		return s.Query(func() error { return nil }), nil
	}
	saved := c.threads[t]
	if t == p.Caller() {
		if err := c.process(&s, p, now.sameProcess); err != nil {
			return tracee.Query{}, err
		}
	}
	if !now.sameThread {
		saved.query(&s, &more, t.Status)
	}
	return s.Query(func() error { return errors.Join(run(&more, t), c.inspect(t, saved), c.directories(t, saved)) }), nil
}

// process adds to s the questions about a process that the last cut does not answer.
func (c *capturer) process(s *script.Script, p *tracee.Process, recalled bool) (err error) {
	if saved := c.procs[p.Tgid]; p.HasTimers() {
		if saved.Timers, err = listTimers(p); err != nil {
			return err
		}
		saved.queryTimers(s)
	}
	if recalled {
		return nil
	}
	return c.queryProcess(s, p)
}

// query adds the calls that read what only a thread itself can. Those that do not fit go to more.
func (t *Thread) query(s, more *script.Script, status hostproc.Status) {
	name, word, death := make([]byte, 16), make([]byte, 8), make([]byte, 4)
	s.Get("name", func(uint64) { t.Name, _, _ = bytes.Cut(name, []byte{0}) }, unix.SYS_PRCTL, unix.PR_GET_NAME, name)
	s.Get("thread id address", func(uint64) { t.ClearTid = le.Uint64(word) }, unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, word)
	s.Get("parent death signal", func(uint64) { t.ParentDeath = int(le.Uint32(death)) }, unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, death)
	tsc := make([]byte, 4)
	s.Get("time stamp mode", func(uint64) { t.TSC = uint64(le.Uint32(tsc)) }, unix.SYS_PRCTL, unix.PR_GET_TSC, tsc)
	s.Get("CPUID mode", func(v uint64) { t.FaultsCPUID = v == 0 }, unix.SYS_ARCH_PRCTL, archGetCPUID)
	s.Get("machine check mode", func(v uint64) { t.MachineCheck = v }, unix.SYS_PRCTL, unix.PR_MCE_KILL_GET)
	s.Get("personality", func(v uint64) { t.Personality = v }, unix.SYS_PERSONALITY, uint32(0xffffffff))
	t.queryAltStack(s)
	t.Credentials.query(s, more, status)
	t.Scheduling.query(s)
}

// inspect reads what the kernel tells a tracer about a thread.
func (c *capturer) inspect(t *tracee.Thread, saved *Thread) error {
	var errs [5]error
	saved.Rseq, saved.RseqSize, saved.RseqSignature = t.Rseq.Addr, t.Rseq.Size, t.Rseq.Signature
	saved.Extended, errs[0] = captureExtended(t)
	saved.Pending, errs[1] = capturePending(t, false)
	saved.Regs, errs[2] = t.Portable()
	saved.Mask, saved.NoNewPrivs = t.Mask, t.Status.NoNewPrivs
	if !c.learnt[t.Tid].sameThread {
		errs[3] = c.readSettings(t, saved)
	}
	if p := t.Process; t == p.Caller() {
		c.procs[p.Tgid].Pending, errs[4] = capturePending(t, true)
	}
	return errors.Join(errs[:]...)
}

// readSettings reads those of a thread that it need not be asked for.
func (c *capturer) readSettings(t *tracee.Thread, saved *Thread) error {
	if err := c.readOuterIDs(t, &saved.Credentials); err != nil {
		return err
	}
	var errs [2]error
	saved.RobustList, errs[0] = t.RobustList()
	saved.Filters, errs[1] = captureFilters(t, c.init.Threads[0].Status.SeccompFilters)
	return errors.Join(errs[0], errs[1], saved.Scheduling.read(t, &c.initCPUs, c.initSlice))
}

// readProcess reads what /proc tells of a process.
func (c *capturer) readProcess(p *tracee.Process) error {
	saved := c.procs[p.Tgid]
	oom, err := readNumber(p.Path("oom_score_adj"))
	if err != nil {
		return err
	}
	if oom != c.initOOM {
		saved.OOMScoreAdjust = &oom
	}
	if login := readLogin(p); login != c.initLogin {
		saved.LoginUID = new(int(int32(c.sb.IDMap().Inner(uint32(login)))))
	}
	return c.readStat(saved, p.Tgid, p.Pid != p.Tgid)
}

func (c *capturer) queryProcess(s *script.Script, p *tracee.Process) error {
	saved := c.procs[p.Tgid]
	saved.queryActions(s)
	queryLimits(s, &saved.Limits)
	subreaper, components := make([]byte, 4), make([]byte, 8)
	s.Get("subreaper", func(uint64) { saved.Subreaper = !isZero(subreaper) }, unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, subreaper)
	s.Get("dumpable", func(v uint64) { saved.Dumpable = v == 1 }, unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
	s.Try("memory merging", func(r inject.Result) error { // A kernel may lack it.
		saved.Merges = r.Err == nil && r.Value != 0
		return nil
	}, unix.SYS_PRCTL, unix.PR_GET_MEMORY_MERGE, 0, 0, 0, 0)
	s.Get("membarrier", func(v uint64) { saved.Membarrier = v }, unix.SYS_MEMBARRIER, membarrierGetRegistrations)
	s.Get("register permissions", func(uint64) { saved.Tiles = le.Uint64(components)>>tileData&1 != 0 }, unix.SYS_ARCH_PRCTL, archGetComponents, components)
	return c.readProcess(p)
}

// readReport finds out whether a process's parent could wait for it as stopped or continued, how long it has run, and its next timer's id.
func (c *capturer) readReport(p *tracee.Process) {
	const stopped, continued = 1, 2
	signal := c.learnt[p.Caller().Tid].signal
	c.noteUsage(p, signal)
	c.procs[p.Tgid].NextTimerID = signal.nextTimer
	c.procs[p.Tgid].Unreported = signal.flags&continued != 0 || signal.flags&stopped != 0 && signal.code != 0
}

// queryReports is like readReport for all of a parent's children, and asks that parent.
func (c *capturer) queryReports(s *script.Script, parent *tracee.Process) {
	for _, t := range parent.Threads {
		for _, pid := range t.Children {
			if child := c.procs[pid]; len(child.Threads) > 0 {
				var info ptrace.Siginfo
				s.Get("children", func(uint64) { child.Unreported = info.Signal() != 0 },
					unix.SYS_WAITID, unix.P_PID, child.Pid, info[:], unix.WSTOPPED|unix.WCONTINUED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil)
			}
		}
	}
}

// LastPid returns the value for [State.LastPid]. If the kernel cannot be read, it briefly
// opens a descriptor in init, because the content of the file depends on the reader's namespace.
func LastPid(init *tracee.Process) (pid pidns.ActorPID, err error) {
	var r kernel.Reader
	if last := r.LastPid(r.Task(init.Pid, init.Threads[0].Address())); r.Err == nil {
		return last, nil
	}
	var s script.Script
	text := make([]byte, 16)
	fd := s.Add("last pid", unix.SYS_OPEN, lastPidFile, unix.O_RDONLY)
	s.Try("last pid", func(r inject.Result) (err error) {
		if r.Err == nil {
			pid, err = pidns.Parse[pidns.ActorPID](string(bytes.TrimSpace(text[:r.Value])))
		}
		return errors.Join(r.Err, err)
	}, unix.SYS_READ, fd, text, len(text))
	s.Add("last pid", unix.SYS_CLOSE, fd)
	err = run(&s, init.Threads[0])
	return pid, err
}

func (c *capturer) directories(t *tracee.Thread, saved *Thread) error {
	if c.files == nil {
		return nil // A memo does not keep them.
	}
	p := t.Process
	for _, earlier := range p.Threads {
		if earlier == t {
			break
		}
		if t.Shares(hostproc.Directories, earlier) {
			saved.DirectoriesOf = earlier.NSTid
			return nil
		}
	}
	if t == p.Threads[0] && c.procs[p.Tgid].Shares&unix.CLONE_FS != 0 {
		return nil
	}
	work, workErr := c.files.AddAt(c.learnt[t.Tid].work, func() string { return t.Path("cwd") })
	root, rootErr := c.files.AddAt(c.learnt[t.Tid].root, func() string { return t.Path("root") })
	if err := errors.Join(workErr, rootErr); err != nil {
		return fmt.Errorf("directories of pid %d: %w", t.NSTid, err)
	}
	saved.Directories = &Directories{Work: work, Umask: t.Status.Umask}
	if root != c.initRoot {
		saved.Directories.Root = root
	}
	return nil
}

// signals completes a process once all its threads have run their calls. Timers keep
// running in a pause, so it reads them between two equal readings of the pending signals:
// otherwise one that fires just then would be saved twice or not at all.
func (c *capturer) signals(p *tracee.Process) error {
	saved := c.procs[p.Tgid]
	for _, t := range p.Threads {
		saved.Stopped = max(saved.Stopped, int(t.JobStop))
	}
	// A timer for one thread may have fired after that thread's signals were read, and so seem unarmed.
	armed := slices.ContainsFunc(saved.Timers, func(t Timer) bool { return !isZero(t.Setting) || t.Thread != 0 })
	for again := armed || len(saved.Intervals) > 0; again; {
		var s script.Script
		saved.queryTimers(&s)
		if err := run(&s, p.Caller()); err != nil {
			return err
		}
		again = false
		reread := func(queue *[][]byte, t *tracee.Thread, shared bool) error {
			now, err := capturePending(t, shared)
			again, *queue = again || len(now) != len(*queue), now
			return err
		}
		err := reread(&saved.Pending, p.Caller(), true)
		for _, timer := range saved.Timers {
			if i := slices.IndexFunc(saved.Threads, func(t *Thread) bool { return t.Tid == pidns.ActorPID(timer.Thread) }); i >= 0 {
				err = errors.Join(err, reread(&saved.Threads[i].Pending, p.Threads[i], false))
			}
		}
		if err != nil {
			return err
		}
	}
	saved.noteFired(p)
	saved.noteWallTimers(p.Pid)
	saved.noteDistantAlarm(p)
	return nil
}
