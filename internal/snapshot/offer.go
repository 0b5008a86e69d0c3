package snapshot

// Kept returns the generation that u becomes if it is committed. Another node can open it before that.
func (u *Upload) Kept() Kept {
	return Kept{Generation: u.Generation, CutAt: u.next.manifest.CutAt, Manifest: u.ref}
}
