package snapshot

import "github.com/stet-run/stet/internal/base/wallclock"

// Kept returns the generation that u becomes if it is committed. Another node can open it before that.
func (u *Upload) Kept() Kept {
	at := u.next.manifest.CutAt
	return Kept{Generation: u.Generation, CutAt: at, Lag: wallclock.Lag(at), Manifest: u.ref}
}
