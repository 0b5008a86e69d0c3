package replica

import "time"

// On a store that bills each request, an owner sends its follower every pack, and each offer names the last commit. So the follower
// reads neither packs nor heads, unless it has missed something. See journal/followers-on-s3.md.
const (
	// fedLatest is how long it goes without reading the head of an actor that feeds it, or that does not change.
	fedLatest = 10 * time.Minute
	// An owner has stopped making offers after quietOffers. The head is then read once followLatest has passed or untoldBytes have come.
	quietOffers, untoldBytes = 2 * followSoonest, 256 << 20
	// A cut of over hotCut bytes is a hot actor's.
	hotCut = 8 << 20
)

// An intake is what a copy has been sent. Set.mu guards it.
type intake struct {
	// offeredAt is when it last took an offer, and hot says that the packs before that came to over hotCut.
	offeredAt time.Time
	hot       bool
	// bytes counts all its packs. So many had come at that offer, and when the copy was last brought up to date.
	bytes, atOffer, atUpdate uint64
}

// SetBilledStore says whether the store bills each request.
func (s *Set) SetBilledStore(billed bool) { s.billed.Store(billed) }

// noteOffer reports whether the cut that has been taken is a hot actor's. Any other sends cuts too while the store is slow, and needs no mirror for that.
func (s *Set) noteOffer(c *Copy) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	in := &c.intake
	in.offeredAt, in.hot, in.atOffer = time.Now(), in.bytes-in.atOffer > hotCut, in.bytes
	return in.hot
}

// intakeOf returns the zero value if there is no copy of the actor.
func (s *Set) intakeOf(id string) intake {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.copies[id]; c != nil {
		return c.intake
	}
	return intake{}
}

// needsHead reports whether an actor's copy cannot do without its head, which was last read at readAt: a hot one's
// mirror needs its keys, or packs have come of which no further offer will tell.
func (s *Set) needsHead(id string, readAt time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.copies[id]
	if c == nil {
		return false
	}
	in := c.intake
	bytes := in.bytes - in.atUpdate
	if in.hot && bytes > 0 && !c.cache.HasKeys() {
		return true
	}
	return bytes > 0 && time.Since(in.offeredAt) > quietOffers && (time.Since(readAt) > followLatest || bytes > untoldBytes)
}
