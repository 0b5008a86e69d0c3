package network_test

import (
	"fmt"
	"testing"

	nt "github.com/stet-run/stet/internal/node/network/networktest"
)

// Links that come up side by side keep the kernel's link watcher busy.
func TestTheFirstDatagramOfANewLinkIsAnswered(t *testing.T) {
	for i := range 8 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			w := nt.NewWorld(t)
			node, service := w.Node(t), echo(t, w.Outside, nt.Public)
			for id := range 8 {
				must(t, nt.Reach(actor(t, node, fmt.Sprint(id)), "udp", service, 100, patience))
			}
		})
	}
}
