package relay

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/base/tunnel"
)

// An egress node that is stopping ends each connection where that harms least: after its replies, and before any of the next
// request has left. Under TLS it sees only sizes and times. In HTTP/1.1 a request shows that the last reply is over. In HTTP/2
// others may be under way, so the request is held until they have fallen silent. See journal/egress-replacement.md.

const (
	// leastRequest is more than the acknowledgments and pings that a client sends during a reply, and less than a request to a model.
	leastRequest = 256
	// A server of HTTP/2 whose client has read all may send leastCredit bytes without a further word from it.
	leastCredit = 32 << 10
	// quietShare is the part of the time to stop for which a connection must be silent, and stallShare the part of that which shows a stall.
	quietShare, stallShare = 20, 10
	// A held request is looked at in each holdStep. Records are of one flight unless flightSteps lie between them.
	holdStep, flightSteps = 10 * time.Millisecond, 5
	// A client that has sent uploadFlights without a reply between them is uploading.
	uploadFlights = 8
)

var errRetired = reason("its egress node is stopping, and a further request has begun")

// A dialogue is what a connection's bytes have shown of it.
type dialogue struct {
	// multiplexed says that its client has offered HTTP/2.
	multiplexed bool
	// answered is how much input had arrived when the actor last sent leastRequest bytes.
	answered uint64
	// Only Deliver uses output, and only Peek input.
	output, input outline
	// replied says that input has had a messagePart since output last had one. The window updates for an upload are none.
	replied atomic.Bool
	// flights counts those of the output's messages since the last that followed a reply, and sentAt is when the last was delivered.
	flights int
	sentAt  time.Time
}

// sending notes a messagePart of the output. It reports whether that follows a reply, and whether that has come during an upload.
func (d *dialogue) sending() (replied, uploading bool) {
	if replied, uploading = d.replied.Swap(false), d.flights >= uploadFlights; replied {
		d.flights = 0
	} else if time.Since(d.sentAt) >= flightSteps*holdStep {
		d.flights++
	}
	d.sentAt = time.Now()
	return replied, uploading
}

func (f *farSocket) Peek(p []byte, offset uint64) int {
	n := f.socket.Peek(p, offset)
	for _, kind := range f.input.scan(offset, p[:n]) {
		if kind == messagePart {
			f.replied.Store(true)
		}
	}
	return n
}

func (f *farSocket) Deliver(ctx context.Context, p []byte) error {
	const longestHello = 4 << 10
	from, quiet := f.delivered.Load(), f.retiring.Load()
	if err := f.sites.check(from, p); err != nil {
		return fmt.Errorf("%w: %w", errOtherSite, err)
	}
	if from < longestHello {
		f.multiplexed = f.multiplexed || offersHTTP2(p[:min(uint64(len(p)), longestHello-from)])
		f.output.fromClient = true
	}
	if !f.multiplexed && len(p) >= leastRequest {
		if quiet != nil && f.received() > f.answered {
			return errRetired
		}
		f.answered = f.received()
	}
	// A request's header can be a short record of its own. So all since the last message or update is held.
	rest, request := p, []byte(nil)
	for start, kind := range f.output.scan(from, p) {
		if request == nil {
			request = p[max(start, from)-from:]
		}
		if kind == otherPart || kind == shortPart {
			continue
		}
		var replied, uploading bool
		if kind == messagePart {
			replied, uploading = f.sending()
		}
		if !replied || !f.multiplexed || quiet == nil {
			request = nil
			continue
		}
		if err := f.socket.Deliver(ctx, rest[:len(rest)-len(request)]); err != nil {
			return err
		}
		if err := f.holdRequest(ctx, request, *quiet, uploading); err != nil {
			return err
		}
		rest, request = request, nil
		f.replied.Store(false) // Its next record is no further request.
	}
	if request == nil || !f.replied.Load() || !f.multiplexed || quiet == nil {
		return f.socket.Deliver(ctx, rest)
	}
	err := f.socket.Deliver(ctx, rest[:len(rest)-len(request)])
	if err == nil && f.bodyFollows(ctx, from+uint64(len(p)), *quiet) {
		err = f.holdRequest(ctx, request, *quiet, f.flights >= uploadFlights)
		f.replied.Store(false)
	}
	if err != nil {
		return err
	}
	return f.socket.Deliver(ctx, request)
}

// bodyFollows reports whether the output from an offset on soon has a message before any update, so that the records before it may be its header.
func (f *farSocket) bodyFollows(ctx context.Context, from uint64, quiet time.Duration) bool {
	ahead, looked := f.output, 0
	for waited := time.Duration(0); waited < quiet/stallShare/stallShare && timers.Sleep(ctx, holdStep) == nil; waited += holdStep {
		p := tunnel.Following(ctx, looked)
		for _, kind := range ahead.scan(from+uint64(looked), p) {
			if kind == messagePart || kind == updatePart {
				return kind == messagePart
			}
		}
		looked += len(p)
	}
	return false
}

// holdRequest holds the next bytes to deliver. It returns errRetired once no input has come for quiet, and the actor has all. The client's window updates
// wait behind the request. So it returns nil if the silence may be for want of those, and a later request gets another try.
// How much had arrived before the hold says nothing of the server's credit, since the client may have been behind by its whole window.
// It also returns nil if a client that was uploading sends another flight, and so goes on with that.
func (f *farSocket) holdRequest(ctx context.Context, request []byte, quiet time.Duration, uploading bool) error {
	ahead, from, looked, updated := f.output, f.delivered.Load(), 0, false
	look := func(p []byte) (message bool) {
		for _, kind := range ahead.scan(from+uint64(looked), p) {
			updated, message = updated || kind == updatePart || kind == shortPart, message || kind == messagePart
		}
		looked += len(p)
		return message
	}
	look(request)
	first := f.received()
	// Silence is counted in steps, so that a stall of this node is none.
	for input, silent, steps := first, time.Duration(0), 1; timers.Sleep(ctx, holdStep) == nil; silent, steps = silent+holdStep, steps+1 {
		kept, _ := f.Offsets()
		if now := f.received(); now > input || kept < now && !updated {
			input, silent = now, 0
		}
		message := look(tunnel.Following(ctx, looked-len(request)))
		starved := updated || looked > len(request) && input-first >= leastCredit // An update can share its record with a request.
		switch {
		case starved && silent > quiet/stallShare, uploading && message && steps >= flightSteps:
			return nil
		case silent > quiet:
			return errRetired
		}
	}
	return context.Cause(ctx)
}
