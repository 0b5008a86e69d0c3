package worker

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestOneTenantsImportsHoldUpNoOthers(t *testing.T) {
	s := newImportShares(nil)
	for range tenantImports {
		if _, err := s.enter("greedy"); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := s.enter("greedy"); err == nil {
		t.Error("its calls have no limit")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range allBuilds + tenantReads {
		brief, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
		_, _ = s.build(brief, "greedy")
		_, _ = s.read(brief, "greedy")
		cancel()
	}
	_, enterErr := s.enter("other")
	_, readErr := s.read(ctx, "other")
	_, buildErr := s.build(ctx, "other")
	if err := errors.Join(enterErr, readErr, buildErr); err != nil {
		t.Error(err)
	}
}

func TestImportsTogetherLeaveTheActorsTheirDisk(t *testing.T) {
	s := newImportShares(func() int64 { return importMargin + 100 })
	first, written := s.claim()
	second, _ := s.claim()
	if err := errors.Join(first(90), first(70), second(30)); err != nil {
		t.Fatal(err)
	}
	if second(31) == nil {
		t.Error("two imports were promised the same room")
	}
	if written(); second(100) != nil || second(101) == nil {
		t.Error("the room is not what the worker can spare")
	}
}
