package tracee

import (
	"cmp"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// A Query is a batch for one thread, and what to do with its results.
type Query struct {
	Calls []Call
	// Then may use the thread, as the function that [Group.Each] calls may.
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
// threads. ask must make no calls in the thread.
func (g *Group) QueryEach(ask func(*Thread) (Query, error)) error {
	return g.onTracers(func(tr *tracer) error {
		var f flight
		err := tr.each(func(t *Thread) error {
			q, err := ask(t)
			size := frameSize
			for _, c := range q.Calls {
				size += callSize(c)
			}
			if err == nil && len(f.threads) > 0 && (f.size+size > laneSize || f.threads[0].Process.space != t.Process.space) {
				err, f = f.finish(), flight{}
			}
			f = flight{append(f.threads, t), append(f.queries, q), f.size + size}
			return err
		})
		if err != nil || len(f.threads) == 0 {
			return err
		}
		return f.finish()
	}, nil)
}

// finish runs the queries and hands out their results.
func (f *flight) finish() (err error) {
	results := make([][]Result, len(f.threads))
	switch first := f.threads[0]; {
	case len(f.threads) > 1:
		if err = first.do(func() error { return f.run(results) }); err != nil {
			err = fmt.Errorf("run system calls in pid %d: %w", first.Process.NSPid, err)
		}
	case len(f.queries[0].Calls) > 0: // It may be larger than a lane.
		results[0], err = first.Batch(f.queries[0].Calls)
	}
	for i := 0; err == nil && i < len(results); i++ {
		err = f.queries[i].Then(results[i])
	}
	return err
}

func (f *flight) run(results [][]Result) (err error) {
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
		batches[i] = t.layOut(lane.here(), lane.text[len(lane.text):], f.queries[i].Calls, nil)
		lane.text = lane.text[:len(lane.text)+padded(len(batches[i].code.text))]
	}
	if err := first.Process.install(&lane); err != nil {
		return err
	}
	// Only a thread that has been killed fails to start, and it needs no putting back.
	var started []*Thread
	for i, t := range f.threads {
		if err = t.do(func() error { return t.jumpTo(batches[i].entry, batches[i].code.end) }); err == nil {
			err = t.ptrace(unix.PTRACE_CONT, 0)
		}
		if err != nil {
			break
		}
		started = append(started, t)
	}
	for _, t := range started {
		failure := t.awaitDoorbell()
		if failure == nil {
			failure = t.putBack()
		}
		err = cmp.Or(err, failure)
	}
	if err != nil {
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
