package heads

import "slices"

// NeverSaved reports whether the actor has no generation, or is at files on which [Head.SetAside] has had it start again.
func (h Head) NeverSaved() bool {
	return h.Generation == 0 || slices.ContainsFunc(h.Losses, func(l Loss) bool { return l.Files == h.Generation })
}

// SetAside follows the Push onto was of a generation that has only the files of an instance which is being ended unsaved.
// It keeps those as a rollback does, makes the newest generation of was the newest again, and gives the head up with that loss. A follower may still commit its cut.
// An actor that was never saved has nothing to go back to, and starts again on the files.
func (h *Head) SetAside(was Head) {
	files, again := h.Latest(), was.Latest()
	h.leave()
	if was.NeverSaved() {
		h.Needs = nil
	} else {
		again.Name, again.First, again.Age = "", was.Borrowed(), max(files.agreed().Sub(again.Instant()), 0)
		h.Push(again)
		h.Needs, h.Footprint, h.RollbackID, h.Trial = was.Needs, was.Footprint, was.RollbackID, was.Trial
	}
	h.abandon()
	h.Losses[len(h.Losses)-1].Files = files.Generation
	h.hand(Owner{})
}
