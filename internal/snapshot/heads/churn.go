package heads

import "time"

// HotRate is the bytes a second that a hot actor changes, in whole pages. The scattered 5 MiB of a typical one come to 11 at most.
const HotRate = 13 << 20

const (
	// Below idleChurn an actor does little but tick.
	idleChurn = 256 << 10
	// A generation counts as at least so long, as a quick succession of small ones makes no actor hot.
	shortestGeneration = 2500 * time.Millisecond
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
func (h Head) Hot(now time.Time) bool { return h.wasHot() && !h.unchanged(now) }

// wasHot takes the least time between the last few generations, since the history may lack some.
func (h Head) wasHot() bool {
	length, last := hotAge, h.Kept[max(0, len(h.Kept)-4):]
	for i := 1; i < len(last); i++ {
		length = min(length, last[i].CutAt.Sub(last[i-1].CutAt))
	}
	if len(last) < 2 {
		length = 0
	}
	return float64(h.Churn) > HotRate*max(length, shortestGeneration).Seconds()
}

func (h Head) unchanged(now time.Time) bool {
	age := idleAge
	if h.wasHot() {
		age = hotAge
	}
	return len(h.Kept) > 0 && h.Spec.Interval >= 0 && now.Sub(h.Latest().agreed()) > h.Spec.Interval+age
}
