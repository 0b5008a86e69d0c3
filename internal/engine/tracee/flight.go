package tracee

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// A Query is a batch for one thread, and what to do with its results.
type Query struct {
	Calls []inject.Call
	// Then is nil to pass over the thread. It may use the thread, as the function that [Group.Each] calls may. The extended
	// registers and own pending signals that it reads are those from just after the batch.
	Then func([]inject.Result) error
}

// A flight is the queries that threads of one tracer and one address space run at the same
// time. Their waits for a processor overlap, and the tracer does not idle.
type flight struct {
	threads []*Thread
	queries []Query
	size    int
}

// QueryEach is like [Group.Each] with a [Thread.Batch] in f, but much quicker for many
// threads. ask must make no calls in the thread. Those that wait in a vfork are passed over.
func (g *Group) QueryEach(ask func(*Thread) (Query, error)) error {
	return g.onTracers(func(tr *tracer) error {
		var idle flight
		var flights []flight
		calling := map[*space]bool{}
		var sleepers []*Thread
		err := tr.each(func(t *Thread) error {
			if t.state == vforking {
				return nil
			}
			q, err := ask(t)
			if q.Then == nil {
				return err
			}
			if t.state == asleep {
				sleepers = append(sleepers, t)
			}
			if len(q.Calls) == 0 {
				idle = flight{append(idle.threads, t), append(idle.queries, q), 0}
				return err
			}
			size := inject.FrameSize
			for _, c := range q.Calls {
				size += inject.CallSize(c)
			}
			if n := len(flights); n == 0 || flights[n-1].size+size > laneSize || flights[n-1].threads[0].Process.space != t.Process.space {
				flights = append(flights, flight{})
			}
			f := &flights[len(flights)-1]
			*f, calling[t.Process.space] = flight{append(f.threads, t), append(f.queries, q), f.size + size}, true
			return err
		})
		if err == nil {
			err = tr.rouse(sleepers...)
		}
		if err == nil && len(calling) > 1 {
			err = tr.setScratches(true, func(t *Thread) bool { return calling[t.Process.space] })
		}
		for i := 0; err == nil && i < len(flights); i++ {
			err = flights[i].finish()
		}
		if err != nil {
			return err
		}
		return tr.readingAhead(idle.threads, func(i int) error { return idle.queries[i].Then(nil) })
	}, nil)
}

// finish runs the queries and hands out their results.
func (f *flight) finish() (err error) {
	results := make([][]inject.Result, len(f.threads))
	if first := f.threads[0]; len(f.threads) > 1 {
		if err = first.do(func() error { return f.run(results) }); err != nil {
			err = fmt.Errorf("run system calls in pid %d: %w", first.Process.NSPid, err)
		}
	} else { // It may be larger than a lane.
		results[0], err = first.Batch(f.queries[0].Calls)
	}
	if err != nil {
		return err
	}
	return f.threads[0].tracer.readingAhead(f.threads, func(i int) error { return f.queries[i].Then(results[i]) })
}

// A readAhead is what was read of a thread, with others, just after its query.
type readAhead struct {
	xstate    []byte
	noSignals bool // None is pending for the thread itself.
}

// xstateSize is the size of the extended registers, which is fixed at boot, or 0 until they are first read.
var xstateSize atomic.Int64

// readingAhead calls use with the index of each thread, while that has a readAhead.
func (tr *tracer) readingAhead(threads []*Thread, use func(int) error) error {
	room := ptrace.Messages.Get().(*[ptrace.LargestMessage]byte)
	defer ptrace.Messages.Put(room)
	size := int(xstateSize.Load())
	if size == 0 {
		size = ptrace.LargestBuffer
	}
	done := 0
	for some := range slices.Chunk(threads, max(ptrace.LargestMessage/(size+amd64.SiginfoSize+2*ptrace.HeaderSize), 1)) {
		var list []ptrace.Operation
		for i, t := range some {
			list = append(list, t.operation(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, room[i*size:][:size]),
				t.operation(unix.PTRACE_PEEKSIGINFO, 0, peekArguments(0, 1, false)))
		}
		if err := tr.ask(list...); err != nil {
			return err
		}
		xstateSize.Store(int64(list[0].Result))
		for i, t := range some {
			t.ahead = readAhead{list[2*i].Buf[:list[2*i].Result], list[2*i+1].Result == 0}
			err := use(done)
			if t.ahead, done = (readAhead{}), done+1; err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *flight) run(results [][]inject.Result) error {
	first := f.threads[0]
	if err := first.mapScratch(); err != nil {
		return err
	}
	tr, s := first.tracer, first.Process.space
	s.mu.RLock()
	defer s.mu.RUnlock()
	tr.buffer = slices.Grow(tr.buffer[:0], laneSize) // So that no batch outgrows it.
	lane := amd64.Program{Base: s.scratch + uint64(tr.index*laneSize), Text: tr.buffer}
	batches := make([]inject.Batch, len(f.threads))
	for i, t := range f.threads {
		batches[i] = inject.LayOut(t.caller(), lane.Here(), lane.Text[len(lane.Text):], f.queries[i].Calls, nil)
		lane.Text = lane.Text[:len(lane.Text)+inject.Padded(len(batches[i].Code.Text))]
	}
	if err := first.Process.install(&lane); err != nil {
		return err
	}
	if slices.ContainsFunc(f.threads, func(t *Thread) bool { return t.state != stopped }) {
		return hostproc.ErrGone
	}
	if err := tr.fly(f.threads, batches); err != nil {
		return err
	}
	if _, err := first.Process.ReadAt(lane.Text, int64(lane.Base)); err != nil {
		return err
	}
	for i := range batches {
		results[i] = batches[i].Results(make([]inject.Result, 0, batches[i].Calls))
	}
	return nil
}

// fly runs installed batches, one in each of the threads, and puts the threads back.
func (tr *tracer) fly(threads []*Thread, batches []inject.Batch) error {
	answers, err := tr.askEach(threads, func(list []ptrace.Operation, t *Thread) []ptrace.Operation {
		b := &batches[0]
		batches = batches[1:]
		return append(t.jumping(list, b.Entry, b.Code.End), t.order(unix.PTRACE_CONT, 0))
	})
	var flying []*Thread
	for i, t := range threads {
		if ptrace.Outcome(answers[i]) == nil { // Only a thread that has been killed fails to start, and it needs no putting back.
			flying = append(flying, t)
		}
	}
	// Nearly all soon stop at their doorbell. The others are then followed one by one.
	var odd []*Thread
	for b := ptrace.NewBackoff(); len(flying) > 0; {
		answers, _ := tr.askEach(flying, func(list []ptrace.Operation, t *Thread) []ptrace.Operation { // One that runs refuses the second.
			return append(list, ptrace.Waiting(t.Tid, unix.WNOWAIT), t.operation(unix.PTRACE_GETSIGINFO, 0, make([]byte, amd64.SiginfoSize)))
		})
		var landed, rest []*Thread
		for i, t := range flying {
			switch e := ptrace.EventIn(answers[i][0].Buf); {
			case ptrace.Outcome(answers[i]) == nil && e.Signal() == inject.Doorbell && inject.IsDoorbell(answers[i][1].Buf):
				landed = append(landed, t)
			case answers[i][0].Err != nil || e != ptrace.Event{} || b.Elapsed() > astrayPatience:
				odd = append(odd, t)
			default:
				rest = append(rest, t)
			}
		}
		_, failure := tr.askEach(landed, landing)
		if err, flying = cmp.Or(err, failure), rest; len(landed) == 0 && len(rest) > 0 {
			b.Wait()
		}
	}
	for _, t := range odd {
		err = cmp.Or(err, t.land())
	}
	return err
}

// landing appends the operations for a thread that has stopped at its doorbell.
func landing(list []ptrace.Operation, t *Thread) []ptrace.Operation {
	// Collecting the stop makes the kernel drop the signal even if the tracer dies now.
	if list = append(list, ptrace.Waiting(t.Tid, 0)); t.Process.made {
		return list
	}
	return t.puttingBack(list)
}

// stepEachLocked runs a call without buffers in each of some programs' threads, whose spaces must
// differ, and passes its outcome to done. Their waits for a processor overlap.
func stepEachLocked(threads []*Thread, call func(*Thread) inject.Call, done func(*Thread, inject.Result, error)) {
	errs := make([]error, len(threads))
	var regs unix.PtraceRegs
	for i, t := range threads {
		if _, errs[i] = t.pointAtCall(call(t)); errs[i] == nil {
			errs[i] = t.ptrace(unix.PTRACE_SYSCALL, 0)
		}
	}
	for i, t := range threads {
		if errs[i] == nil {
			_, errs[i] = t.follow(unix.PTRACE_SYSCALL, ptrace.Event.IsSyscall)
		}
		if errs[i] == nil {
			errs[i] = t.ptrace(unix.PTRACE_SYSCALL, 0)
		}
	}
	for i, t := range threads {
		if errs[i] == nil {
			_, errs[i] = t.follow(unix.PTRACE_SYSCALL, ptrace.Event.IsSyscall)
		}
		if regs.Rax = 0; errs[i] == nil {
			errs[i] = t.tracer.ask(t.puttingBack([]ptrace.Operation{t.operation(unix.PTRACE_GETREGS, 0, amd64.RegsBytes(&regs))})...)
		}
		done(t, inject.ResultIn(regs.Rax), errs[i])
	}
}
