package clustertest

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestAnUpdateShortensOnlyTheLifetimeThatItHasSeen(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "w1")
	set := func(hours time.Duration, seen *timestamppb.Timestamp) *v1.Actor {
		return must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Lifetime: durationpb.New(hours * time.Hour), SeenExpires: seen}))(t)
	}
	stale, newer := set(1, nil).Expires, set(9, nil).Expires
	equal(t, set(2, stale).Spec.Lifetime.AsDuration(), 9*time.Hour)
	equal(t, set(3, newer).Spec.Lifetime.AsDuration(), 3*time.Hour)
	equal(t, set(4, stale).Spec.Lifetime.AsDuration(), 4*time.Hour)
}

func TestOneSuspensionHasOneRestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "w1")
	paused := must(c.Suspend(c.ctx, "a"))(t).Generation
	epoch := must(c.RestartWith(c.ctx, &v1.RestartRequest{Name: "a", SuspendedIn: paused}))(t).Epoch
	_, err := c.RestartWith(c.ctx, &v1.RestartRequest{Name: "a", SuspendedIn: paused})
	equal(t, connect.CodeOf(err), connect.CodeFailedPrecondition)
	equal(t, c.inspect("a").Epoch, epoch)
}
