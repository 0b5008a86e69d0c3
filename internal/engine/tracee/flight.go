package tracee

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A Query is a batch for one thread, and what to do with its results.
type Query struct {
	Calls []Call
	// Then is nil to pass over the thread. It may use the thread, as the function that [Group.Each] calls may. The extended
	// registers and own pending signals that it reads are those from just after the batch.
	Then func([]Result) error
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
			size := frameSize
			for _, c := range q.Calls {
				size += callSize(c)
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
	results := make([][]Result, len(f.threads))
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
	room := messages.Get().(*[largestMessage]byte)
	defer messages.Put(room)
	size := int(xstateSize.Load())
	if size == 0 {
		size = largestBuffer
	}
	done := 0
	for some := range slices.Chunk(threads, max(largestMessage/(size+siginfoSize+2*headerSize), 1)) {
		var list []operation
		for i, t := range some {
			list = append(list, t.operation(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, room[i*size:][:size]),
				t.operation(unix.PTRACE_PEEKSIGINFO, 0, peekArguments(0, 1, false)))
		}
		if err := tr.ask(list...); err != nil {
			return err
		}
		xstateSize.Store(int64(list[0].result))
		for i, t := range some {
			t.ahead = readAhead{list[2*i].buf[:list[2*i].result], list[2*i+1].result == 0}
			err := use(done)
			if t.ahead, done = (readAhead{}), done+1; err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *flight) run(results [][]Result) error {
	first := f.threads[0]
	if err := first.mapScratch(); err != nil {
		return err
	}
	tr, s := first.tracer, first.Process.space
	s.mu.RLock()
	defer s.mu.RUnlock()
	tr.buffer = slices.Grow(tr.buffer[:0], laneSize) // So that no batch outgrows it.
	lane := program{base: s.scratch + uint64(tr.index*laneSize), text: tr.buffer}
	batches := make([]batch, len(f.threads))
	for i, t := range f.threads {
		batches[i] = layOut(t.caller(), lane.here(), lane.text[len(lane.text):], f.queries[i].Calls, nil)
		lane.text = lane.text[:len(lane.text)+padded(len(batches[i].code.text))]
	}
	if err := first.Process.install(&lane); err != nil {
		return err
	}
	if slices.ContainsFunc(f.threads, func(t *Thread) bool { return t.state != stopped }) {
		return errGone
	}
	if err := tr.fly(f.threads, batches); err != nil {
		return err
	}
	if _, err := first.Process.ReadAt(lane.text, int64(lane.base)); err != nil {
		return err
	}
	for i := range batches {
		results[i] = batches[i].results(make([]Result, 0, batches[i].calls))
	}
	return nil
}

// fly runs installed batches, one in each of the threads, and puts the threads back.
func (tr *tracer) fly(threads []*Thread, batches []batch) error {
	answers, err := tr.askEach(threads, func(list []operation, t *Thread) []operation {
		b := &batches[0]
		batches = batches[1:]
		return append(t.jumping(list, b.entry, b.code.end), t.order(unix.PTRACE_CONT, 0))
	})
	var flying []*Thread
	for i, t := range threads {
		if outcome(answers[i]) == nil { // Only a thread that has been killed fails to start, and it needs no putting back.
			flying = append(flying, t)
		}
	}
	// Nearly all soon stop at their doorbell. The others are then followed one by one.
	var odd []*Thread
	for b := newBackoff(); len(flying) > 0; {
		answers, _ := tr.askEach(flying, func(list []operation, t *Thread) []operation { // One that runs refuses the second.
			return append(list, waiting(t.Tid, unix.WNOWAIT), t.operation(unix.PTRACE_GETSIGINFO, 0, make([]byte, siginfoSize)))
		})
		var landed, rest []*Thread
		for i, t := range flying {
			switch e := eventIn(answers[i][0].buf); {
			case outcome(answers[i]) == nil && e.signal() == doorbell && isDoorbell(answers[i][1].buf):
				landed = append(landed, t)
			case answers[i][0].err != nil || e != event{} || b.elapsed() > astrayPatience:
				odd = append(odd, t)
			default:
				rest = append(rest, t)
			}
		}
		_, failure := tr.askEach(landed, landing)
		if err, flying = cmp.Or(err, failure), rest; len(landed) == 0 && len(rest) > 0 {
			b.wait()
		}
	}
	for _, t := range odd {
		err = cmp.Or(err, t.land())
	}
	return err
}

// landing appends the operations for a thread that has stopped at its doorbell.
func landing(list []operation, t *Thread) []operation {
	// Collecting the stop makes the kernel drop the signal even if the tracer dies now.
	if list = append(list, waiting(t.Tid, 0)); t.Process.made {
		return list
	}
	return t.puttingBack(list)
}

// stepEachLocked runs a call without buffers in each of some programs' threads, whose spaces must
// differ, and passes its outcome to done. Their waits for a processor overlap.
func stepEachLocked(threads []*Thread, call func(*Thread) Call, done func(*Thread, Result, error)) {
	errs := make([]error, len(threads))
	var regs unix.PtraceRegs
	for i, t := range threads {
		if _, errs[i] = t.pointAtCall(call(t)); errs[i] == nil {
			errs[i] = t.ptrace(unix.PTRACE_SYSCALL, 0)
		}
	}
	for i, t := range threads {
		if errs[i] == nil {
			_, errs[i] = t.follow(unix.PTRACE_SYSCALL, event.isSyscall)
		}
		if errs[i] == nil {
			errs[i] = t.ptrace(unix.PTRACE_SYSCALL, 0)
		}
	}
	for i, t := range threads {
		if errs[i] == nil {
			_, errs[i] = t.follow(unix.PTRACE_SYSCALL, event.isSyscall)
		}
		if regs.Rax = 0; errs[i] == nil {
			errs[i] = t.tracer.ask(t.puttingBack([]operation{t.operation(unix.PTRACE_GETREGS, 0, regsBytes(&regs))})...)
		}
		done(t, resultOf(regs.Rax), errs[i])
	}
}
