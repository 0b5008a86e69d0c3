package spec

// Level is the highest level of actor that this build can run. It rises with each
// release that adds something to [Actor] which an older node would ignore or drop.
const Level = 3

// Level returns the level that a node needs to run a, or to rewrite its head.
func (a Actor) Level() int {
	if a.CPUs != 0 || a.Lifetime != 0 || len(a.Labels) > 0 || a.Outbound != nil || a.Shared {
		return 3
	}
	if a.Image != "" || a.IdleAfter != 0 || a.DurableReplies {
		return 2
	}
	return 1
}
