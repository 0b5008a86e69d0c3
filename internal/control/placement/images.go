package placement

// ImageUsers returns, for each build of an image that any actor has, the name of one such actor.
func (s *Scheduler) ImageUsers() map[string]string {
	users := map[string]string{}
	for _, a := range s.actors {
		if a.Spec.Image != "" {
			users[a.Spec.ImageBuild()] = a.Spec.Name
		}
	}
	return users
}
