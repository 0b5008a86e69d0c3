package heads

import (
	"strings"

	"github.com/stet-run/stet/internal/snapshot/format"
)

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
		h.Token = standing(h.Token) + "." + format.NewID()
	} else {
		h.Token = format.NewID()
	}
	h.aside = false
}

// KeepStanding is for an [Edit] that is such a write.
func (h *Head) KeepStanding() { h.aside = true }
