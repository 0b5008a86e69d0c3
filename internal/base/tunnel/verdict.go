package tunnel

// A Claim is where a stream stands in the generation that a failover has restored.
// Output is what the actor sends, and its end counts as one byte.
type Claim struct {
	// The generation holds the output from Kept on, and has written up to Written.
	Kept, Written uint64
	// Read is how much of the input it holds.
	Read uint64
	// Once forbids any replay, as the input may be a request that must not arrive twice.
	Once bool
}

// A Standing is where a stream stands at its [Anchor], once no earlier instance can be heard there.
type Standing struct {
	// Passed is how much output has left for the far end.
	Passed uint64
	// The input is at hand from Retained on, and some instance may have had it up to Offered.
	Retained, Offered uint64
}

// A Verdict says what becomes of a stream after a failover.
type Verdict int

const (
	// Reset ends it at both sides.
	Reset Verdict = iota
	// Salvage resets the far end. The actor first gets the input that cannot depend on output which it has not written.
	Salvage
	// Continue sends the output from Passed on, and the input from Read on.
	Continue
)

// Judge lets a stream continue exactly if the far end has seen a prefix of the restored actor's output, and neither side
// would miss a byte. No byte is excused for being small: under TLS the actor could take the answer to its dead self's request for its own.
func Judge(c Claim, s Standing) Verdict {
	switch {
	case s.Retained > c.Read, c.Once && s.Offered > c.Read:
		return Reset
	case s.Passed < c.Kept, s.Passed > c.Written:
		return Salvage
	}
	return Continue
}

// maxTurns bounds a History. Forgetting only shortens what is salvaged.
const maxTurns = 256

// A History has the order in which a stream's input and output have passed its anchor. The zero value is empty.
type History struct{ turns []turn }

// A turn begins with the byte of output at passed, which left once the input had been offered up to offered.
type turn struct{ passed, offered uint64 }

// Leaving notes that more output is about to leave.
func (h *History) Leaving(passed, offered uint64) {
	if n := len(h.turns); n == 0 || h.turns[n-1].offered != offered {
		h.turns = append(h.turns[max(0, n+1-maxTurns):], turn{passed, offered})
	}
}

// Before returns how much input had been offered before the byte of output at an offset left. That byte must have left.
func (h *History) Before(offset uint64) (offered uint64) {
	for _, t := range h.turns {
		if t.passed <= offset {
			offered = t.offered
		}
	}
	return offered
}

// An Instant orders events on the hosts of one actor. An epoch has one host, whose monotonic clock gives Time.
type Instant struct{ Epoch, Time uint64 }

// After reports whether i is the later one.
func (i Instant) After(other Instant) bool {
	return i.Epoch > other.Epoch || i.Epoch == other.Epoch && i.Time > other.Time
}

// Reopens reports whether the instance of an epoch, restored from a cut at that instant, may take a durable stream for a new one.
func (r Resumption) Reopens(cut Instant, epoch uint64) bool {
	return r.Opened.After(cut) && r.Opened.Epoch < epoch && Judge(Claim{}, r.Standing) == Continue
}

func (v Verdict) String() string { return [...]string{"reset", "salvage", "continue"}[v] }
