package shards

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

func TestRebuildsRestOnlyWhileClientsWaitLongerThanUsual(t *testing.T) {
	const ms, work = time.Millisecond, 10 * time.Millisecond
	var node turns
	expect := func(what string, s share, delay, want time.Duration) {
		t.Helper()
		for range 200 {
			node.sample(delay)
		}
		if got := node.rest(s, work, delay); got != want {
			t.Errorf("%s: the rest is %v, want %v", what, got, want)
		}
	}
	expect("an overload", orphaned, 300*ms, 3*work)
	expect("commits that are always slow", orphaned, 30*ms, 0)
	if err := node.take(t.Context(), safeMargin, moved); err != nil {
		t.Fatal(err)
	}
	expect("commits that a long repair slows", orphaned, 48*ms, 2*work)
	expect("a holder that lags", missed, time.Second, work)
	expect("an endangered stripe", endangered, time.Second, 0)
}

func TestABusyNodeHandsBackADeadNodesShardButNotItsOwn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := turns{running: rebuildsAtOnce}
		time.AfterFunc(time.Minute, func() { node.give(rebuildsAtOnce) })
		if err := node.take(t.Context(), safeMargin, orphaned); !errors.Is(err, catalog.ErrBusy) {
			t.Fatalf("a dead node's shard: %v", err)
		}
		err := node.take(t.Context(), safeMargin, missed)
		synctest.Wait()
		if err != nil || node.running != missed.turns {
			t.Errorf("its own: %v, with %d turns taken", err, node.running)
		}
	})
}
