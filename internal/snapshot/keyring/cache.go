package keyring

import (
	"sync"
	"time"
)

// Linger is how long a ring outlasts its last hold. It spans the gaps between the calls of a move, or a reader's wait for its turn.
const Linger = 2 * time.Minute

// A Cache is the rings that a worker has been lent. It finds them by their fingerprints, so a false one
// is never used, whoever has sent it. The zero value is empty. Goroutines may share it.
type Cache struct {
	mu    sync.Mutex
	rings map[string]*held
}

type held struct {
	ring   *Ring
	holds  int
	expiry *time.Timer
}

// Hold keeps a ring, which may be nil, until a while after release is called.
func (c *Cache) Hold(r *Ring) (release func()) {
	if r == nil {
		return func() {}
	}
	fingerprint := r.Fingerprint()
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.rings[fingerprint]
	if h == nil {
		if h = (&held{ring: r}); c.rings == nil {
			c.rings = map[string]*held{}
		}
		c.rings[fingerprint], h.expiry = h, time.AfterFunc(Linger, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			if h.holds == 0 && c.rings[fingerprint] == h {
				delete(c.rings, fingerprint)
			}
		})
	}
	h.holds++
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		h.holds--
		h.expiry.Reset(Linger)
	}
}

// Ring implements [Source].
func (c *Cache) Ring(actor string, w Wrapped) (*Ring, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h := c.rings[w.Fingerprint]; h != nil && h.ring.keys.Actor == actor {
		return h.ring, nil
	}
	return nil, ErrNoKey
}
