package replicator

import (
	"context"
	"io"
	"sync"

	"github.com/stet-run/stet/internal/store/blobdir"
	"github.com/stet-run/stet/internal/store/catalog"
)

// inflowStep is how many frames arrive before they are passed on.
const inflowStep = 16

// An inflow is a blob that is still arriving from a client. Its readers wait for what they ask for.
type inflow struct {
	frames []byte

	mu     sync.Mutex
	news   sync.Cond
	filled int
	err    error

	// lent is read-locked while the frames are copied out.
	lent sync.RWMutex
}

func newInflow(frames []byte) *inflow {
	f := &inflow{frames: frames}
	f.news.L = &f.mu
	return f
}

// fill reads the whole blob from r. It calls begin once the first frames are there, if they ever are.
func (f *inflow) fill(blob catalog.Ticket, r io.Reader, begin func()) (err error) {
	for at := 0; at < len(f.frames) && err == nil; at += inflowStep * blobdir.Frame {
		end := min(at+inflowStep*blobdir.Frame, len(f.frames))
		err = blobdir.Fill(f.frames[at:end], blob, int64(at/blobdir.Frame), r)
		f.mu.Lock()
		if f.err = err; err == nil {
			f.filled = end
		}
		f.mu.Unlock()
		f.news.Broadcast()
		if at == 0 && err == nil {
			begin()
		}
	}
	return err
}

// end fails all further reads. Once it has returned, nothing touches the frames.
func (f *inflow) end() {
	f.lent.Lock()
	defer f.lent.Unlock()
	f.frames = nil
}

func (f *inflow) reader() *io.SectionReader { return io.NewSectionReader(f, 0, int64(len(f.frames))) }

// ReadAt must stay within the blob.
func (f *inflow) ReadAt(p []byte, off int64) (int, error) {
	f.mu.Lock()
	for f.filled < int(off)+len(p) && f.err == nil {
		f.news.Wait()
	}
	err := f.err
	f.mu.Unlock()
	if err != nil {
		return 0, err
	}
	f.lent.RLock()
	defer f.lent.RUnlock()
	if f.frames == nil {
		return 0, context.Canceled
	}
	return copy(p, f.frames[off:]), nil
}
