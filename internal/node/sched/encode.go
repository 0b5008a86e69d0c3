package sched

import "time"

// This file shares the worker's compressors and link. Heavy cuts that were encoded and sent together would all end late, so they take turns, the oldest first.
// They wait before their capture, which makes them younger. Frames then get the compressors by their jobs' deadlines. See journal/admitting-cuts.md.

// expected returns the bytes of the actor's present cut, or an estimate of those before its capture. Growth is not expected to repeat.
func (a *Actor) expected() uint64 {
	if a.phase == uploading {
		return a.size
	}
	return a.repeated + a.grown
}

// heavy reports whether the actor's present or next cut takes turns with others. One without a follower waits for the link instead.
func (a *Actor) heavy() bool { return a.streams() && a.expected() > burstSize }

// A turn is held or awaited by a heavy cut of about size bytes. Share is 1, or a half for a capture that lasts.
type turn struct {
	size  uint64
	share float64
	// ends is when a cut that waits for the link is expected to have passed it, or zero if that is unknown.
	ends time.Time
}

// turn returns that of the actor's cut, or the zero value. A capture that lasts waits for a disk, so one more may begin beside it.
// A cut that waits for the link keeps its turn.
func (a *Actor) turn(now time.Time) turn {
	recent := now.Sub(a.captured) < longestEncoding
	switch {
	case a.phase == waiting && recent && a.sending(now) && a.delivered < a.size:
		return turn{size: a.size, share: 1, ends: a.deliveryEnds(now)}
	case a.phase == waiting || !a.heavy() || a.awaited():
		return turn{}
	case a.phase == uploading && recent, a.phase < uploading && now.Sub(a.began) < aim:
		return turn{size: a.expected(), share: 1}
	case a.phase < uploading && now.Sub(a.began) < longestEncoding:
		return turn{size: a.expected(), share: 0.5}
	}
	return turn{}
}

// deliveryEnds returns when the follower will have the last cut at its pace so far, or zero if it has taken nothing.
func (a *Actor) deliveryEnds(now time.Time) time.Time {
	if a.delivered == 0 {
		return time.Time{}
	}
	return a.captured.Add(time.Duration(float64(now.Sub(a.captured)) * float64(a.size) / float64(a.delivered)))
}

// awaited reports whether the present cut is for a move or a request.
func (a *Actor) awaited() bool { return a.hurried || a.answering && !a.provisional }

// takeTurn reports whether a cut that is due may begin. Only cuts of about its size hold it up: it passes far larger ones at the compressors,
// and far smaller ones pass it. A cut that has to wait keeps younger ones waiting too, so that none starves.
// Its capture may overlap the end of a delivery.
func (r *room) takeTurn(now time.Time, a *Actor) bool {
	if !a.heavy() {
		return true
	}
	size, free := a.expected(), float64(r.encoders)
	captured := now.Add(min(a.copying, aim))
	for _, other := range r.turns {
		over := !other.ends.IsZero() && !other.ends.After(captured)
		if !over && other.size <= peerRatio*size && size <= peerRatio*other.size {
			free -= other.share
		}
	}
	if free <= 0 {
		r.turns = append(r.turns, turn{size: size, share: 1})
	}
	return free > 0
}

// CutDue returns the deadline of the frames of a cut that has been captured. A light cut's is zero.
func (a *Actor) CutDue() time.Time {
	switch {
	case a.size <= burstSize:
		return time.Time{}
	case a.awaited():
		return a.captured
	}
	return a.captured.Add(timeFor(a.size, encodeRate))
}

// timeFor returns how long so many bytes take at a rate.
func timeFor(bytes uint64, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}
