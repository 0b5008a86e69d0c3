package service

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/caller"
)

func TestStalledTransfersMakeRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShares("exports", 4)
		tenant := func(i int) context.Context {
			return caller.With(t.Context(), caller.ID{Role: caller.TenantRole, Node: fmt.Sprint("t", i)})
		}
		for i := range 4 {
			free, err := s.take(tenant(i))
			if err != nil {
				t.Fatal(err)
			}
			go func() {
				defer free()
				_ = (&transfer{shares: s}).do(func() error { <-t.Context().Done(); return nil })
			}()
		}
		if time.Sleep(time.Hour); s.tenants.Used() != 4 {
			t.Error("a transfer was given up although nobody waited")
		}
		began := time.Now()
		if _, err := s.take(caller.With(t.Context(), caller.ID{Role: pki.Admin})); err != nil || time.Since(began) > 0 {
			t.Errorf("an admin got %v after %v", err, time.Since(began))
		}
		if _, err := s.take(tenant(4)); err != nil {
			t.Errorf("a newcomer got %v", err)
		}
	})
}
