package heads

import (
	"slices"
	"testing"
)

// Every order of eight losses, each asked for or not, and to a new generation or to the same. The last rollback stays too.
func TestTheLastUnaskedLossStays(t *testing.T) {
	for story := range 1 << 16 {
		var h Head
		var unasked, asked uint64
		for i := range 8 {
			h.Epoch, h.Owner = h.Epoch+1, Owner{}
			if story>>i&1 == 1 {
				h.Owner, unasked = Owner{Node: "w"}, h.Epoch
			} else {
				asked = h.Epoch
			}
			h.Generation += uint64(story >> (8 + i) & 1)
			h.lose(Kept{Generation: h.Generation})
			kept := func(epoch uint64) bool {
				return slices.ContainsFunc(h.Losses, func(l Loss) bool { return l.Epoch == epoch })
			}
			if len(h.Losses) > maxLosses || !kept(h.Epoch) || unasked != 0 && !kept(unasked) || asked != 0 && !kept(asked) {
				t.Fatalf("story %b: the last unasked loss is of epoch %d, the last rollback of %d, and the head has %v", story, unasked, asked, h.Losses)
			}
		}
	}
}

func TestFailedRestoresDoNotCrowdOutTheLossBeforeThem(t *testing.T) {
	h := Head{Owner: Owner{Node: "w"}}
	for h.Epoch = 1; h.Epoch <= 20; h.Epoch++ {
		h.lose(Kept{Generation: 7})
	}
	if n := len(h.Losses); n != maxLosses || h.Losses[0].Epoch != 1 || h.Losses[n-1].Epoch != 20 {
		t.Errorf("the head remembers %+v", h.Losses)
	}
}
