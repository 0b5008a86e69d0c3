package snapshot

import "strings"

// A write that changes nothing which a takeover or a rollback is decided by, such as a new spec or a pin, keeps
// the part of the token before its dot. So a steady stream of those makes no such decision stale.

// StandsAs reports whether only such writes lie between h and the head that had a token.
func (h Head) StandsAs(token string) bool { return standing(h.Token) == standing(token) }

func standing(token string) string {
	before, _, _ := strings.Cut(token, ".")
	return before
}

// stamp gives h the token of a new write.
func (h *Head) stamp() {
	if h.aside {
		h.Token = standing(h.Token) + "." + NewID()
	} else {
		h.Token = NewID()
	}
	h.aside = false
}

// keepStanding is for an [edit] that is such a write.
func (h *Head) keepStanding() { h.aside = true }
