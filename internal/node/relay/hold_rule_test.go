package relay

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

// tlsRecord returns one of TLS 1.3 with so many bytes of content.
func tlsRecord(kind byte, content int) []byte {
	size := content + addedInTLS13
	return append(binary.BigEndian.AppendUint16([]byte{kind, 3, 3}, uint16(size)), make([]byte, size)...)
}

func TestTheKindOfAFlight(t *testing.T) {
	update, ping, finished := tlsRecord(23, 13), tlsRecord(23, 17), slices.Concat(tlsRecord(20, 0), tlsRecord(23, 36))
	for name, row := range map[string]struct {
		flight      []byte
		multiplexed bool
		want        flightKind
	}{
		"a hello":                      {flight: tlsRecord(22, 500), want: greeting},
		"the end of a handshake":       {flight: finished, want: greeting},
		"a request behind that":        {flight: slices.Concat(finished, tlsRecord(23, 200))},
		"updates":                      {flight: slices.Concat(update, tlsRecord(23, 26)), multiplexed: true, want: acks},
		"a ping, or a small message":   {flight: ping, multiplexed: true},
		"the same size without HTTP/2": {flight: update},
		"a request behind an update":   {flight: slices.Concat(update, tlsRecord(23, 40)), multiplexed: true},
		"the empty end of a request":   {flight: tlsRecord(23, 9), multiplexed: true},
		"part of a record":             {flight: update[:20], multiplexed: true},
		"no TLS":                       {flight: []byte("GET / HTTP/1.1\r\n\r\n")},
		"nothing that could be seen":   {multiplexed: true},
	} {
		if got := kindOf(row.flight, row.multiplexed); got != row.want {
			t.Errorf("%s is of kind %d, want %d", name, got, row.want)
		}
	}
}

// An http2Reply plays a minute of a reply against a holdRule, in steps of 10 ms, with a routine cut every 3 s.
type http2Reply struct {
	// The server sends rate bytes a second within the window, and the client acknowledges each batch.
	rate, window, batch uint64
	// silent, unless nil, says when the model pauses.
	silent func(time.Duration) bool

	urged, unprotected int
	starved, longest   time.Duration
}

func (p *http2Reply) play() {
	const step = 10 * time.Millisecond
	var rule holdRule
	var acked, credited uint64
	v := holdView{now: time.Unix(1, 0), kind: acks}
	rule.release(v)
	for at := step; at < time.Minute; at += step {
		v.now = v.now.Add(step)
		if room := credited + p.window - v.input; room == 0 {
			p.starved, p.longest = p.starved+step, max(p.longest, v.now.Sub(v.heard))
		} else if p.silent == nil || !p.silent(at) {
			v.input, v.heard = v.input+min(room, p.rate/100), v.now
		}
		if v.input-acked >= p.batch {
			acked, v.written = v.input, v.written+1
		}
		if credited == acked {
			continue
		}
		switch action, _ := rule.next(v); {
		case action == urge:
			p.urged++
		case action == letGo:
			p.unprotected++
		case at%(3*time.Second) != 0:
			continue
		}
		rule.release(v)
		credited = acked
	}
}

func TestAcknowledgmentsRideOnRoutineCutsAndNeverStarveTheServer(t *testing.T) {
	pauses := func(at time.Duration) bool { return at%time.Second > 700*time.Millisecond }
	for name, row := range map[string]struct {
		http2Reply
		mostUrged int
		download  bool
	}{
		"Go acknowledges every 4 KiB":      {http2Reply: http2Reply{rate: 7500, window: 4 << 20, batch: 4 << 10}},
		"the same from a quick model":      {http2Reply: http2Reply{rate: 50_000, window: 4 << 20, batch: 4 << 10}},
		"the same from one that pauses":    {http2Reply: http2Reply{rate: 7500, window: 4 << 20, batch: 4 << 10, silent: pauses}, mostUrged: 5},
		"Node acknowledges half of 64 KiB": {http2Reply: http2Reply{rate: 7500, window: 65535, batch: 32 << 10}},
		"Node and a quick model":           {http2Reply: http2Reply{rate: 30_000, window: 65535, batch: 32 << 10}, mostUrged: 55},
		"a download":                       {http2Reply: http2Reply{rate: 3 << 20, window: 65535, batch: 32 << 10}, download: true},
	} {
		p := row.http2Reply
		if p.play(); p.urged > row.mostUrged || p.starved > 0 || p.unprotected > 0 != row.download {
			t.Errorf("%s: %d cuts, %d sends without one, and %v without credit", name, p.urged, p.unprotected, p.starved)
		}
	}
}

func TestASmallWindowWaitsForNoRoutineCut(t *testing.T) {
	p := http2Reply{rate: 100_000, window: 16 << 10, batch: 6 << 10}
	if p.play(); p.starved > 4*time.Second || p.longest > time.Second {
		t.Errorf("the server has had no credit for %v of a minute, and for %v at a time", p.starved, p.longest)
	}
}

func TestOnlySmallMessagesDuringAReplyKeepUpdatesFromWaiting(t *testing.T) {
	for name, row := range map[string]struct {
		// flights are a second apart, and their parts come together.
		flights [][]uint64
		want    holdAction
	}{
		"a preface and a request":      {[][]uint64{{90, 80}}, linger},
		"a further header with a body": {[][]uint64{{90, 80}, {60, 5000}}, linger},
		"an answer to a ping":          {[][]uint64{{90, 80}, {39}}, linger},
		"a small message":              {[][]uint64{{90, 80}, {45}}, urge},
	} {
		var rule holdRule
		v := holdView{now: time.Unix(1, 0)}
		for _, flight := range row.flights {
			for _, size := range flight {
				v.heard, v.written = v.now, v.written+size
				rule.next(v)
			}
			rule.release(v)
			v.now = v.now.Add(time.Second)
		}
		v.heard, v.kind, v.written, v.input = v.now, acks, v.written+48, 5000
		if action, _ := rule.next(v); action != row.want {
			t.Errorf("after %s an update gets the action %d, want %d", name, action, row.want)
		}
	}
}

func TestBytesAreNoUpdateIfTheyFollowLittleInput(t *testing.T) {
	var rule holdRule
	now := time.Unix(1, 0)
	if action, _ := rule.next(holdView{now: now, heard: now, kind: acks, written: 48, input: 500}); action != urge {
		t.Errorf("they get the action %d", action)
	}
}

func TestARequestOfAnUpdatesSizeWaitsForOnePauseAtMost(t *testing.T) {
	began := time.Unix(1, 0)
	var rule holdRule
	v := holdView{now: began, kind: acks, written: 35, input: 5000, heard: began}
	for action, until := rule.next(v); action != urge; action, until = rule.next(v) {
		v.now = until
	}
	if waited := v.now.Sub(began); waited > pause || rule.delayedSince(v) != began {
		t.Errorf("it has waited for %v, and is charged from %v", waited, rule.delayedSince(v))
	}
}

func TestHoldsTakeLittleOfAClientsTime(t *testing.T) {
	const cut = 20 * time.Millisecond
	for name, row := range map[string]struct {
		between     time.Duration
		budget      *holdBudget
		least, most int
	}{
		"a database's client":      {time.Millisecond, newFarBudget(), 4, 4},
		"a stream":                 {100 * time.Millisecond, newFarBudget(), 4, 4},
		"one that asks 4 a second": {250 * time.Millisecond, newFarBudget(), 240, 255},
		"an agent":                 {time.Second, newFarBudget(), 1000, 1000},
		"a crawler":                {40 * time.Millisecond, newActorBudget(), 140, 155},
	} {
		now, held := time.Unix(1, 0), 0
		for range 1000 {
			if now = now.Add(row.between); row.budget.allows(now) {
				row.budget.charge(now, now.Add(cut))
				now, held = now.Add(cut), held+1
			}
		}
		if held < row.least || held > row.most {
			t.Errorf("%s: %d of 1,000 requests were held, want %d to %d", name, held, row.least, row.most)
		}
	}
}
