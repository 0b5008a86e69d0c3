package chaos

// keyChange gives the cluster a new key, and kills the leader and a worker as the heads are brought under it. That must still end.
func keyChange(s *scene) {
	var old string
	s.do(func() (err error) { old, err = s.r.Key(s.ctx); return err })
	s.do(func() error { return s.c.stet(s.ctx, "key", "new") })
	downAndUp(s)
	s.mend()
	s.wait(0, 2)
	if leader := s.r.Leader(s.ctx); leader != "" {
		s.fail("kill", leader)
	}
	pastLease(s, "kill")
	s.mend()
	s.do(func() error { return s.r.Rekeyed(s.ctx, old) })
}
