package relay

import (
	"context"
	"testing"

	"github.com/stet-run/stet/internal/node/network/networktest"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

func TestBytesThatHadLeftBeforeTheFirstLookAreNotGivenUp(t *testing.T) {
	stored := make(chan heads.Receipt)
	n := &Node{ctx: t.Context(), config: Config{
		Live:       func(string) bool { return true },
		PutReceipt: func(_ context.Context, _ string, r heads.Receipt) error { stored <- r; return nil },
	}}
	n.stillClosing(&keptLink{netns: networktest.Namespace(t), abandoned: true, receipt: receipt{key: "k"}})
	if r := <-stored; !r.Sent {
		t.Errorf("the receipt is %+v", r)
	}
}
