package heads

import "time"

const (
	// Below idleChurn an actor does little but tick. Above hotChurn it changes much more than a typical one.
	idleChurn, hotChurn = 256 << 10, 32 << 20
	// idleAge is the time without a commit after which an actor is idle, whatever it did before. The wait for its failover is part of that.
	// One that was hot has hotAge, as its commits may be many minutes apart.
	idleAge, hotAge = 2 * time.Minute, 20 * time.Minute
)

// AddChurn takes the bytes that the next generation changes. The first holds all that the actor has, and tells nothing of its pace.
func (h *Head) AddChurn(changed uint64) {
	if len(h.Kept) > 0 {
		h.Churn = (3*h.Churn+changed)/4 + 1
	}
}

// Idle reports whether the actor has changed little of late. Now is by most of the cluster's clocks.
func (h Head) Idle(now time.Time) bool {
	return h.Churn > 0 && h.Churn < idleChurn || h.unchanged(now)
}

// Hot reports whether the actor has changed very much of late.
func (h Head) Hot(now time.Time) bool { return h.Churn > hotChurn && !h.unchanged(now) }

func (h Head) unchanged(now time.Time) bool {
	age := idleAge
	if h.Churn > hotChurn {
		age = hotAge
	}
	return len(h.Kept) > 0 && h.Spec.Interval >= 0 && now.Sub(h.Latest().agreed()) > h.Spec.Interval+age
}
