package blob

import (
	"sync"
	"time"
)

// This file tells whether the client's link can carry all three copies of its objects. If it cannot, one node is sent each, and passes it on.

const (
	// ampleRate is three times what a worker is sized to upload, in bytes a second.
	ampleRate = 300e6
	// A sample ends after sampleBytes. The link is narrow once uploads have been under way for narrowAfter without a sample at the ample rate.
	sampleBytes = 8 << 20
	narrowAfter = time.Second
	// The time until it is tried again doubles from firstRetrial to lastRetrial.
	firstRetrial, lastRetrial = 10 * time.Second, 5 * time.Minute
)

// An uplink measures uploads of copies, over the time in which any is under way. The zero value takes the link to be ample.
type uplink struct {
	mu      sync.Mutex
	sending int
	last    time.Time // when that changed
	// bytes and busy are the open sample's, and slow is the time of all since the last ample one.
	bytes      int64
	busy, slow time.Duration
	retrial    time.Duration
	narrowTill time.Time
}

func (l *uplink) narrow(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return now.Before(l.narrowTill)
}

func (l *uplink) begin(now time.Time) { l.note(now, 1, 0) }

func (l *uplink) end(now time.Time, sent int64) { l.note(now, -1, sent) }

func (l *uplink) note(now time.Time, more int, sent int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sending > 0 && !now.Before(l.narrowTill) {
		l.bytes, l.busy, l.slow = l.bytes+sent, l.busy+now.Sub(l.last), l.slow+now.Sub(l.last)
	}
	l.sending, l.last = l.sending+more, now
	if l.bytes >= sampleBytes {
		if float64(l.bytes) >= ampleRate*l.busy.Seconds() {
			l.slow, l.retrial = 0, 0
		}
		l.bytes, l.busy = 0, 0
	}
	if l.slow >= narrowAfter {
		l.retrial = min(max(2*l.retrial, firstRetrial), lastRetrial)
		l.bytes, l.busy, l.slow, l.narrowTill = 0, 0, 0, now.Add(l.retrial)
	}
}
