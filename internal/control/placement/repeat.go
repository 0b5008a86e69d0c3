package placement

// MoveOn is Move for an actor that was already told to move, in epoch. It is over
// once the actor runs in a later one, be that the result of the first move or of this.
func (s *Scheduler) MoveOn(id, node string, epoch uint64) *Request {
	r := s.Move(id, node)
	r.sent, r.epoch = true, epoch
	return r
}

// Halted reports whether a halt is on.
func (s *Scheduler) Halted() bool { return s.halted }
