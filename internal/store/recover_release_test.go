package store

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/store/peer"
)

// Such a node would lead the recovery, and then ignore the guards that it leaves.
func TestANodeOfAnEarlierReleaseCannotBeAskedToRecover(t *testing.T) {
	t.Parallel()
	type earlierDamage struct {
		Groups    int
		Survivors map[int]string
	}
	assess := func(survivors map[int]string) error {
		server := httptest.NewUnstartedServer(peer.Handle(func(context.Context, struct{}) (earlierDamage, error) {
			return earlierDamage{Groups: 4, Survivors: survivors}, nil
		}))
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		admin := NewAdmin(server.Client().Transport.(*http.Transport).TLSClientConfig)
		defer admin.Close()
		_, err := admin.Assess(t.Context(), server.Listener.Addr().String())
		return err
	}
	if err := assess(map[int]string{1: "store-1"}); err == nil || !strings.Contains(err.Error(), "earlier release") {
		t.Errorf("a damaged store is answered with %v", err)
	}
	if err := assess(nil); err != nil {
		t.Errorf("a sound store is answered with %v", err)
	}
}
