package actor

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file makes generations of provisional cuts.

// A promotion is the upload of a provisional cut to the store, beside which further ones are taken.
type promotion struct {
	receipt
	name  string
	began time.Time
	// upload and err are set once done is closed.
	upload *snapshot.Upload
	err    error
	done   chan struct{}
	// then are told the outcome, on the goroutine that commits it.
	then []func(saved)
}

// errSpoolFailed says that a checkpoint has failed on its way through the spool. Another would go straight to the store.
var errSpoolFailed = errors.New("the spool has failed")

// errCommitWaits fails a cut that can no longer be spooled, while the swap of an earlier one is under way.
var errCommitWaits = errors.New("the last commit still waits for the store")

// swapPatience is how long a promotion's swap keeps further cuts waiting. One that has begun would delay its acknowledgment.
const swapPatience = 500 * time.Millisecond

// promote begins to store the newest provisional cut, as the scheduler has granted. It runs on the instance's goroutine.
func (in *saver) promote() {
	writer := in.writer.Load()
	if _, ahead := writer.Backlog(); !ahead || !writer.MayRunAhead() || in.lead.newest.at.IsZero() || in.lead.newest.untried || in.ctx.Err() != nil {
		in.client().Promoted(in.outcome(saved{}))
		return
	}
	in.beginPromotion(snapshot.Promotion{})
}

func (in *saver) beginPromotion(how snapshot.Promotion, then ...func(saved)) {
	if how.Beside == nil {
		how.Beside = in.copyToFollower()
	}
	p := &promotion{receipt: in.lead.newest, name: how.Name, began: time.Now(), done: make(chan struct{}), then: then}
	upload := in.writer.Load().Promote(how)
	in.lead.promotion = p
	in.running.Go(func() {
		defer close(p.done)
		ctx, cancel := context.WithCancel(in.ctx)
		defer cancel()
		unsaved := in.saveHostFiles(ctx, p.hostFiles)
		if unsaved != nil {
			cancel() // The upload then only lets go of its cut.
		}
		p.upload, p.err = upload(ctx)
		p.err = cmp.Or(unsaved, p.err)
	})
}

// streams reports whether the instance is ahead of the store, and may stay so.
func (in *saver) streams() bool {
	_, ahead := in.writer.Load().Backlog()
	return ahead && in.mayRunAhead()
}

// saveStreaming is saveBegun for an instance that streams. It takes a provisional cut and promotes that, so that further ones
// reach the follower while gigabytes are stored. Precondition: no promotion is under way.
func (in *saver) saveStreaming(req request, then func(saved)) {
	select {
	case <-in.mayPromote: // This one takes its place.
		in.client().Promoted(in.outcome(saved{}))
	default:
	}
	req.provisional, req.promoted = true, true
	result := in.saveBegun(in.ctx, req)
	if result.provisional {
		in.beginPromotion(snapshot.Promotion{Name: req.name, Beside: req.beside, Hasty: true}, then)
	} else {
		then(in.blameSpool(result))
	}
	in.evictIfFailing(result)
}

func (in *saver) blameSpool(result saved) saved {
	if result.err != nil && in.ctx.Err() == nil && !in.mayRunAhead() {
		result.err = errSpoolFailed
	}
	return result
}

// streamingRound is a move's round for an instance that streams. It reports false, having saved nothing, for any other.
func (in *saver) streamingRound(ctx context.Context, beside Beside) (bool, error) {
	for in.streams() {
		var streams, waits bool
		var result saved
		done := make(chan struct{})
		then := func(r saved) { result = r; close(done) }
		task := func() {
			switch streams, waits = in.streams(), in.lead.promotion != nil; {
			case waits:
				in.lead.promotion.then = append(in.lead.promotion.then, then)
			case streams:
				in.client().Hurry()
				in.saveStreaming(request{beside: beside}, then)
			default:
				close(done)
			}
		}
		select {
		case in.tasks <- task:
		case <-ctx.Done():
		}
		if err := awaitUpload(ctx, done); err != nil {
			return true, err
		}
		if !waits {
			return streams && !errors.Is(result.err, errSpoolFailed), result.err
		}
	}
	return false, nil
}

// awaitUpload counts its wait as progress, since an upload that stands still ends by itself.
func awaitUpload(ctx context.Context, done <-chan struct{}) error {
	for {
		select {
		case <-done:
			return nil
		case <-time.After(time.Second):
			blob.Advanced(ctx)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// uploaded returns a channel that is closed once the promotion under way waits for its commit. It is nil if there is none.
func (l *lead) uploaded() <-chan struct{} {
	if l.promotion == nil {
		return nil
	}
	return l.promotion.done
}

// finishPromotion commits the promotion under way, if there is one. It fails only if ctx ends first.
// Precondition: it runs on the instance's goroutine, or in a departure.
func (in *saver) finishPromotion(ctx context.Context) error {
	return in.finishPromotionWhile(ctx, func(<-chan struct{}) {})
}

// finishPromotionWhile is finishPromotion, and calls meanwhile with a channel that is closed once the store has answered the swap.
func (in *saver) finishPromotionWhile(ctx context.Context, meanwhile func(answered <-chan struct{})) error {
	p := in.lead.promotion
	if p == nil {
		return nil
	}
	if err := awaitUpload(ctx, p.done); err != nil {
		return err
	}
	in.lead.promotion = nil
	result := saved{err: p.err}
	if errors.Is(p.err, heads.ErrFenced) {
		in.cancel(p.err)
	} else if p.err == nil {
		if !p.inherited {
			in.offerEarly(p.upload)
		}
		result = in.swapPromotion(p, meanwhile)
	}
	if result.err == nil {
		in.event("commit", "generation %d: paused %v, stored %d bytes of its provisional cuts in %v", result.generation, round(p.pause), result.stats.StoredBytes, round(time.Since(p.began)))
	} else if in.ctx.Err() == nil {
		in.lead.failure = result.err.Error()
		in.noteFailure(result.err)
	}
	in.client().Followed(in.mayRunAhead())
	in.client().Promoted(in.outcome(result))
	for _, then := range p.then {
		then(in.blameSpool(result))
	}
	return nil
}

// swapPromotion commits a promotion that has been uploaded.
func (in *saver) swapPromotion(p *promotion, meanwhile func(answered <-chan struct{})) saved {
	opts := in.commitOptions(p.receipt)
	opts.Name, opts.Hold, opts.Memo = p.name, in.held(), p.memo()
	var book func() (heads.Head, error)
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		book = in.writer.Load().Swap(in.ctx, p.upload, opts)
	}()
	in.lead.swapping = p.upload
	meanwhile(answered)
	<-answered
	in.lead.swapping = nil
	head, err := book()
	return in.bookCommit(p.upload, p.receipt, head, err)
}

// cutUntil takes the provisional cuts that the scheduler grants, from swapPatience on. Any other waits for the commit.
func (in *saver) cutUntil(answered <-chan struct{}) {
	var granted <-chan func()
	for late := time.After(swapPatience); ; {
		select {
		case <-answered:
			return
		case <-late:
			granted = in.granted()
		case work := <-granted:
			if !in.provisional.Load() {
				in.queueCut()
				return
			}
			work()
		}
	}
}

// commitPromotion is finishPromotion for an instance that runs on. It spools the newest cut again at once, on its new base.
func (in *saver) commitPromotion() {
	writer := in.writer.Load()
	before := writer.Head().Generation
	if in.finishPromotionWhile(in.ctx, in.cutUntil) != nil || writer.Head().Generation == before || !in.mayRunAhead() {
		return
	}
	if _, ahead := writer.Backlog(); !ahead || in.lead.newest.at.IsZero() {
		return
	}
	d := in.newDelivery(in.lead.newest.hostFiles)
	if offer, err := writer.Respool(in.ctx, d.add); err == nil {
		d.offer(in.lead.newest.at, offer)
	} else { // The next cut meets the same, and reports it.
		d.stop()
	}
}
