package clustertest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot"
)

// outwaitLifetimes returns once every lifetime of up to d that has begun by now is over, and the leader has acted on that.
func (c *cluster) outwaitLifetimes(d time.Duration) {
	c.t.Helper()
	c.run("mortal", "")
	must(c.Update(c.ctx, lifetime("mortal", d+time.Second)))(c.t)
	c.awaitExpiry("mortal")
}

func (c *cluster) awaitExpiry(name string) {
	c.t.Helper()
	c.eventually(name+" has expired", func() bool { return connect.CodeOf(errOf(c.Inspect(c.ctx, name))) == connect.CodeNotFound })
}

func TestAPauseStopsTheLifetimeUntilTheActorRunsAgain(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*cluster, ...string){"new leader": (*cluster).kill, "lost index": (*cluster).wipe} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, 1)
			ways := map[string]func(a *v1.Actor) (*v1.Actor, error){
				"resumed":     func(a *v1.Actor) (*v1.Actor, error) { return c.Resume(c.ctx, a.Name) },
				"rolled-back": func(a *v1.Actor) (*v1.Actor, error) { return c.Rollback(c.ctx, a.Name, a.Generation) },
			}
			for name := range ways {
				c.run(name, "")
				must(c.Pause(c.ctx, name))(t)
				must(c.Update(c.ctx, lifetime(name, time.Second)))(t) // As from a loop that keeps it alive.
			}
			must(c.ForkWith(c.ctx, &v1.ForkRequest{Name: "resumed", NewName: "copy", Suspended: true}))(t)
			fault(c, "c1")
			c.start("c1")
			c.awaitReady()
			c.outwaitLifetimes(time.Second)
			c.inspect("copy")
			for name, run := range ways {
				if _, err := run(c.inspect(name)); connect.CodeOf(err) != connect.CodeNotFound { // It may expire before the answer.
					check(t, err)
				}
				c.awaitExpiry(name)
			}
		})
	}
}

func TestAnInterruptedPauseStopsTheLifetime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Update(c.ctx, lifetime("a", time.Hour)))(t)
	reached, release := c.holdWrite("a")
	ctx, leave := context.WithCancel(c.ctx)
	left := background(func() error { return errOf(c.Pause(ctx, "a")) })
	c.eventually("the pause is under way", reached)
	leave()
	equal(t, errors.Is(left(), context.Canceled), true)
	c.kill("c1")
	release()
	c.start("c1")
	c.awaitReady()
	c.eventually("it is suspended", func() bool { return c.inspect("a").State == "suspended" })
	// Leaders of every release go by the head.
	if s := must(snapshot.NewRepo(c.store).Heads.Get(c.ctx, c.inspect("a").Id))(t).Spec; !s.Expires.IsZero() || s.Lifetime != time.Hour {
		t.Errorf("its lifetime of %v ends at %v", s.Lifetime, s.Expires)
	}
}

func TestNoUseEndsAnExpiryOrAPause(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.runTicking("expired")
	must(c.Update(c.ctx, lifetime("expired", time.Second)))(t)
	c.runTicking("paused")
	must(c.Pause(c.ctx, "paused"))(t)
	c.outwaitLifetimes(time.Second)
	for _, name := range []string{"expired", "paused"} {
		c.eventually("it rests", func() bool { a := c.inspect(name); return a.State == "suspended" && !a.Asleep })
		refused(t, errOf(c.Checkpoint(c.ctx, name, "label")), connect.CodeFailedPrecondition, "suspended")
	}
	equal(t, must(snapshot.NewRepo(c.store).Heads.Get(c.ctx, c.inspect("expired").Id))(t).Version, 5)
}

func TestASuspensionJustAfterAResumptionStartsTheLifetime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Update(c.ctx, lifetime("a", time.Hour)))(t)
	for range 5 { // The reaper may come between the last two calls, but hardly each time.
		must(c.Pause(c.ctx, "a"))(t)
		must(c.Resume(c.ctx, "a"))(t)
		if must(c.Suspend(c.ctx, "a"))(t).Expires == nil {
			t.Fatal("it never expires")
		}
	}
}

func TestACopyThatIsKeptInheritsNoLifetime(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Update(c.ctx, lifetime("a", time.Hour)))(t)
	expires := func(a *v1.Actor, err error) bool { return must(a, err)(t).Expires != nil }
	equal(t, expires(c.ForkWith(c.ctx, &v1.ForkRequest{Name: "a", NewName: "runs"})), true)
	equal(t, expires(c.ForkWith(c.ctx, &v1.ForkRequest{Name: "a", NewName: "kept", Suspended: true})), false)
	equal(t, expires(c.ForkWith(c.ctx, &v1.ForkRequest{Name: "a", NewName: "given", Suspended: true, Lifetime: durationpb.New(time.Hour)})), true)
	var file bytes.Buffer
	must(c.Export(c.ctx, "a", 0, &file, func() error { file.Reset(); return nil }))(t)
	equal(t, expires(c.Import(c.ctx, "restored", func(w io.Writer) error { return errOf(w.Write(file.Bytes())) })), false)
}
