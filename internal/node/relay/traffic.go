package relay

// Traffic returns the bytes that the actor has sent and received through this set, and not over its link:
// those of gateways' connections, and of the outbound ones that a restore has brought.
func (s *Set) Traffic() (sent, received uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	total := s.traffic
	for _, c := range s.conns {
		total.count(c, false)
	}
	return total.Output, total.Input
}

// count adds what such a connection has carried since it joined its set. Of one that has ended in good order, all output has passed.
func (o *offsets) count(c *conn, orderly bool) {
	if !c.inside {
		return
	}
	sent, delivered := c.socket.Offsets()
	if orderly {
		sent = max(sent, c.socket.received())
	}
	o.Output, o.Input = o.Output+sent-c.joined.Output, o.Input+delivered-c.joined.Input
}
