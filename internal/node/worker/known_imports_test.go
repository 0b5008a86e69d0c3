//go:build known

package worker

import (
	"context"
	"fmt"
	"testing"
	"time"
)

func TestKnownAFewTenantsImportsHoldUpNoOthers(t *testing.T) {
	s := newImportShares(nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	for i := range allBuilds {
		if _, err := s.build(ctx, fmt.Sprint("slow", i/tenantBuilds)); err != nil {
			t.Skip(err)
		}
	}
	if _, err := s.build(ctx, "other"); err != nil {
		t.Errorf("another tenant's import waits for theirs: %v", err)
	}
}
