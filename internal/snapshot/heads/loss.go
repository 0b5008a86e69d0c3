package heads

import (
	"fmt"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/base/wallclock"
)

// maxLosses bounds the losses that a head remembers.
const maxLosses = 5

// A Loss records that an epoch ended, and the actor went on from an earlier state than it may have reached.
type Loss struct {
	Epoch uint64 `json:"epoch"`
	// Node ran that epoch. It is empty if a user's rollback is the cause.
	Node string `json:"node,omitempty"`
	// Generation is what the actor went back to, and CutAt the instant that it holds. Both are zero if it was never saved.
	Generation uint64    `json:"generation"`
	CutAt      time.Time `json:"cut_at,omitzero"`
	// Files, unless 0, is a generation with the files as that epoch left them. It is kept as the state that a rollback leaves is.
	Files uint64 `json:"files,omitempty"`
	// At is when that was decided.
	At time.Time `json:"at"`
	// Ran is what the head's Ran was then.
	Ran time.Duration `json:"ran,omitempty"`
}

// Requested reports whether a user's rollback is the cause.
func (l Loss) Requested() bool { return l.Node == "" }

// DescribeFiles returns the end of a sentence about the loss, which says where its files are, or "".
func (l Loss) DescribeFiles() string {
	if l.Files == 0 {
		return ""
	}
	return fmt.Sprintf(", but generation %d keeps its last files for a day: fork that, or roll back to it", l.Files)
}

// LastLoss returns the newest of the losses, or the zero Loss.
func (h Head) LastLoss() Loss {
	if len(h.Losses) == 0 {
		return Loss{}
	}
	return h.Losses[len(h.Losses)-1]
}

// Loss returns what is lost if the present owner commits no more.
func (h Head) Loss() Loss { return h.lossTo(h.Latest()) }

func (h Head) lossTo(k Kept) Loss {
	return Loss{Epoch: h.Epoch, Node: h.Owner.Node, Generation: k.Generation, CutAt: k.Instant(), At: wallclock.Now(), Ran: h.Ran}
}

// RanSince returns a time that has passed since a loss at least, whatever the machines' clocks say.
func (h Head) RanSince(l Loss) time.Duration { return h.Ran - l.Ran }

// lose records that the present epoch ends and the actor goes back to k.
// An owner that finds the actor abandoned and never commits adds nothing to what was lost,
// so its record is the first to make room. The last loss that nobody asked for always stays, and so does the last rollback.
func (h *Head) lose(k Kept) {
	losses := append(slices.Clone(h.Losses), h.lossTo(k))
	if len(losses) > maxLosses {
		drop := 0
		if last := len(losses) - 1; losses[last-1].Generation == losses[last-2].Generation {
			drop = last - 1
		}
		followed := func(i int) bool {
			return slices.ContainsFunc(losses[i+1:], func(l Loss) bool { return l.Requested() == losses[i].Requested() })
		}
		for i := 0; !followed(drop); i++ {
			drop = i
		}
		losses = slices.Delete(losses, drop, drop+1)
	}
	h.Losses = losses
}
