package worker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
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
		_, _ = s.build(brief, "greedy", nil)
		_, _ = s.read(brief, "greedy")
		cancel()
	}
	_, enterErr := s.enter("other")
	_, readErr := s.read(ctx, "other")
	_, buildErr := s.build(ctx, "other", nil)
	if err := errors.Join(enterErr, readErr, buildErr); err != nil {
		t.Error(err)
	}
}

// hog has a tenant ask for all the builds that it can have, again and again, and finish none.
func hog(ctx context.Context, s *importShares, tenant string) {
	for range tenantBuilds + 1 {
		go func() {
			for ctx.Err() == nil {
				turn, end := context.WithCancelCause(ctx)
				if done, err := s.build(turn, tenant, end); err == nil {
					<-turn.Done()
					done()
				}
				end(nil)
			}
		}()
	}
}

func TestSlowTenantsImportsHoldUpNoOthers(t *testing.T) {
	for slow, longest := range map[int]time.Duration{3: 0, allBuilds - secondBuilds - 1: 0, allBuilds: buildTurn + 3*buildWait} {
		synctest.Test(t, func(t *testing.T) {
			s := newImportShares(nil)
			for i := range slow {
				hog(t.Context(), s, fmt.Sprint("slow", i))
				synctest.Wait()
			}
			ctx, cancel := context.WithTimeout(t.Context(), importTimeout)
			defer cancel()
			began := time.Now()
			if _, err := s.build(ctx, "other", func(error) {}); err != nil || time.Since(began) > longest {
				t.Errorf("beside %d slow tenants: %v after %v", slow, err, time.Since(began))
			}
		})
	}
}

func TestAnImportThatHoldsUpNobodyTakesItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newImportShares(nil)
		turn, end := context.WithCancelCause(t.Context())
		_, err := s.build(turn, "slow", end)
		hog(t.Context(), s, "slow")
		if time.Sleep(importTimeout); err != nil || turn.Err() != nil {
			t.Error(err, context.Cause(turn))
		}
	})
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

func TestSlowImportsDoNotEndEachOtherInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newImportShares(nil)
		succeeds := func(tenant string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), importTimeout)
			defer cancel()
			turn, end := context.WithCancelCause(ctx)
			done, err := s.build(turn, tenant, end)
			if err != nil {
				return false
			}
			defer done()
			return timers.Sleep(turn, 2*buildTurn) == nil
		}
		var tenants sync.WaitGroup
		for i := range allBuilds + 4 {
			tenants.Go(func() {
				for range 3 {
					if succeeds(fmt.Sprint(i)) {
						return
					}
				}
				t.Errorf("tenant %d has failed three times", i)
			})
		}
		tenants.Wait()
	})
}
