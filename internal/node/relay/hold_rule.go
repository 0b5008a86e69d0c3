package relay

import (
	"encoding/binary"
	"time"
)

// This file decides how long an outbound connection's bytes wait for a cut, so that a failover need not reset it.
// It does no I/O and reads no clock. See journal/holding-sends.md.

const (
	// gather is how long a request must have stopped growing before a cut is asked for, and cutPatience how long it then waits.
	gather, cutPatience = time.Millisecond, 500 * time.Millisecond
	// Of a request of over wholeRequest bytes only the last byte waits. No server acts before that, and the upload keeps its speed.
	wholeRequest = 256 << 10
	// A pause shows that a client has waited for more than a quick answer, or that a server has stopped sending.
	pause = 200 * time.Millisecond
	// No client sends more than one window update for leastUpdate bytes of input.
	leastUpdate = 1536
	// A longPause of a server may be for want of credit, however little it has sent.
	longPause = time.Second
	// Once a client has been seen to wait for what looks like acknowledgments, those count as requests for awaitedFor.
	awaitedFor = 20 * time.Second
	// Acknowledgments wait up to ackPatience for a routine cut, and are looked at in each ackStep.
	ackPatience, ackStep = 4 * time.Second, 100 * time.Millisecond
	// Input is a download from downloadRate bytes a second on. The next acknowledgments then pass for downloadFor.
	downloadRate, downloadFor = 256 << 10, time.Second
)

// A flightKind is what the bytes that wait seem to be.
type flightKind int

const (
	// A request may cost the far end work, and its client waits for the answer.
	request flightKind = iota
	// A greeting is part of a TLS handshake. The cut for the request that follows covers it.
	greeting
	// acks are window updates of HTTP/2, for which nobody waits while the server has credit.
	acks
)

// kindOf goes by the headers of TLS records. Multiplexed says that the client has offered HTTP/2.
func kindOf(flight []byte, multiplexed bool) flightKind {
	const (
		changeCipher, handshakeRecord, dataRecord = 20, 22, 23
		update                                    = frameHeader + 4
	)
	greets, acknowledges := len(flight) > 0, len(flight) > 0 && multiplexed
	for last := byte(0); len(flight) > 0; {
		if len(flight) < recordHeader || flight[1] != 3 {
			return request
		}
		kind, size := flight[0], int(binary.BigEndian.Uint16(flight[3:]))
		if recordHeader+size > len(flight) {
			return request
		}
		content := size - addedInTLS13
		greets = greets && (kind == handshakeRecord || kind == changeCipher || last == changeCipher)
		acknowledges = acknowledges && kind == dataRecord && (content == update || content == 2*update)
		last, flight = kind, flight[recordHeader+size:]
	}
	switch {
	case greets:
		return greeting
	case acknowledges:
		return acks
	}
	return request
}

// A holdBudget bounds the time for which holds delay their sends: one part in holdShare.
type holdBudget struct {
	// most is how much can be saved up, and least what a hold costs at least.
	most, least time.Duration
	// Only a time of over gap without a request earns anything. So a chatty client never has another hold.
	gap time.Duration

	spent time.Duration
	// used is when a request last came, and paid when the last hold ended.
	used, paid time.Time
}

const holdShare = 20

// newActorBudget returns the budget of all of an actor's connections.
func newActorBudget() *holdBudget { return &holdBudget{most: time.Second} }

// newFarBudget returns that of its connections to one address: four holds in a row, and one more for each second of pauses.
func newFarBudget() *holdBudget {
	return &holdBudget{most: 200 * time.Millisecond, least: 50 * time.Millisecond, gap: pause}
}

// allows notes a request, and reports whether it may be held.
func (b *holdBudget) allows(now time.Time) bool {
	if idle := now.Sub(b.used); idle > b.gap {
		b.spent = max(0, b.spent-idle/holdShare)
	}
	b.used = now
	return b.spent < b.most
}

// charge notes a hold. Holds that overlap share a cut, and its cost.
func (b *holdBudget) charge(began, now time.Time) {
	cost := max(now.Sub(began), b.least)
	if began.Before(b.paid) {
		cost = now.Sub(b.paid)
	}
	b.spent, b.paid, b.used = min(b.spent+cost, b.most+cutPatience), now, now
}

// A holdView is a connection at one instant.
type holdView struct {
	now time.Time
	// kind is that of all the bytes that wait, and written is where they end.
	kind    flightKind
	written uint64
	// input is how much the actor has been given, and heard when it last was.
	input uint64
	heard time.Time
}

// A holdAction says what becomes of the bytes that wait.
type holdAction int

const (
	// letGo passes them unprotected.
	letGo holdAction = iota
	// linger waits until a time, for more of them or for a routine cut.
	linger
	// urge has a cut taken, if the budgets allow that, and otherwise passes them.
	urge
)

// A holdRule is one connection's state. The zero value is that of a new one.
type holdRule struct {
	// first is the view in which the bytes that wait were first seen, and grown the last in which there were more. Both are zero if none wait.
	first, grown holdView
	// released is the view in which bytes last left.
	released holdView
	// requested is when a request was last seen, and downloading until when acknowledgments pass.
	requested, downloading time.Time
	// unacked is the input that no update is likely to have been for. Unfounded says that the last bytes found too little of that.
	unacked   uint64
	unfounded bool
	// stalled is when acknowledgments last waited for a silent server. Until awaited, they wait for no routine cut.
	stalled, awaited time.Time
	// conversing is the same for a client that sends small messages during a reply, of which the next may have the size of an update.
	conversing time.Time
}

// next decides on the bytes that wait. The time is for linger.
func (r *holdRule) next(v holdView) (holdAction, time.Time) {
	if r.first.now.IsZero() {
		r.first = v
	}
	added := v.written - max(r.grown.written, r.released.written)
	if added > 0 {
		r.unacked = min(r.unacked+v.input-max(r.grown.input, r.released.input), 2*leastCredit)
		r.unfounded = v.kind == acks && r.unacked < leastUpdate
		r.unacked -= min(r.unacked, leastUpdate)
		r.grown = v
	}
	switch v.kind {
	case greeting:
		return letGo, time.Time{}
	case acks:
		return r.nextForAcks(v)
	}
	const emptyFrame, ping = recordHeader + frameHeader + addedInTLS13, 8
	switch {
	case added >= leastRequest: // A small part before it was its header.
		r.conversing = time.Time{}
	case added == 0, added == emptyFrame, added == emptyFrame+ping: // Such answers to a server say nothing of the client.
	case !r.requested.IsZero() && v.now.Sub(r.requested) >= cutPatience+pause && v.now.Sub(v.heard) < pause:
		r.conversing = v.now.Add(awaitedFor)
	}
	r.requested = v.now
	if due := r.grown.now.Add(gather); v.now.Before(due) && v.now.Sub(r.first.now) < 10*gather {
		return linger, due
	}
	return urge, time.Time{}
}

// nextForAcks leaves them to a routine cut, for as long as the server is not likely to be waiting for them.
func (r *holdRule) nextForAcks(v holdView) (holdAction, time.Time) {
	input := v.input - r.released.input
	if input >= leastCredit && float64(input) >= downloadRate*v.now.Sub(r.released.now).Seconds() {
		r.downloading = v.now.Add(downloadFor)
	}
	if v.now.Before(r.downloading) {
		return letGo, time.Time{}
	}
	// Bytes that follow little input, or follow a request closely, may be a small request or its end.
	doubtful := r.unfounded || r.first.now.Sub(r.first.heard) >= pause || r.first.now.Sub(r.requested) < pause
	// A client that acknowledges seldom does so at half of its window.
	nearLimit := v.input-r.grown.input >= leastCredit*3/4
	if r.stalled.Equal(r.released.now) && input > 0 && r.first.now.Sub(r.stalled) < pause { // The server was waiting for the last ones.
		r.awaited = v.now.Add(awaitedFor)
	}
	silence := v.now.Sub(v.heard)
	stalled := silence >= longPause || silence >= pause && (input >= leastCredit || v.input == r.first.input)
	if stalled {
		r.stalled = v.now
	}
	if doubtful || nearLimit || stalled || v.now.Before(r.awaited) || v.now.Before(r.conversing) || v.now.Sub(r.first.now) >= ackPatience {
		return urge, time.Time{}
	}
	return linger, v.now.Add(ackStep)
}

// delayedSince returns from when on the hold has surely delayed its client, if it asks for a cut in that view.
func (r *holdRule) delayedSince(v holdView) time.Time {
	if r.first.kind == acks && (v.kind != acks || v.input > r.first.input) {
		return v.now
	}
	return r.first.now
}

// release notes that the bytes of a view have left.
func (r *holdRule) release(v holdView) {
	r.first, r.grown, r.released = holdView{}, holdView{}, v
}
