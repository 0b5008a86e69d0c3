package clustertest

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// The death comes when w2 is rebuilding some actors, and the rest have not left.
func TestADrainEndsWithOneInstanceOfEachWhoeverDies(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"w1", "w2", "leader"} {
		t.Run(victim, func(t *testing.T) {
			t.Parallel()
			const actors = 40
			c := newCluster(t, 3, 2)
			urls, target := c.counting("w1", actors), c.nodes["w2"].host
			if victim == "w1" { // What it has not handed over goes back to its last generation.
				for name := range urls {
					must(c.Checkpoint(c.ctx, name, ""))(t)
				}
			}
			target.slow.Lock()
			var progress buffer
			wait := background(func() error {
				return c.Drain(c.ctx, []string{"w1"}, func(p *v1.DrainResponse) { fmt.Fprintln(&progress, p.Remaining) })
			})
			c.eventually("a move is half done", func() bool { return target.reading.Load() > 0 && progress.String() != "" })
			contains(t, progress.String(), fmt.Sprintln(actors))
			if victim == "leader" {
				_, victim = c.states()
			}
			c.kill(victim)
			if victim != "w2" {
				target.slow.Unlock()
			}
			c.addWorker(3)
			if victim == "w1" {
				refused(t, wait(), connect.CodeAborted, "lost its instance on w1")
			} else {
				check(t, wait())
			}
			equal(t, len(c.nodes["w1"].host.all()), 0)
			c.kill("w1")
			for _, url := range urls {
				equal(t, c.get(url+"/add"), "2")
			}
			equal(t, len(target.all())+len(c.nodes["w3"].host.all()), actors)
		})
	}
}

func TestAListingGoesOnAfterAName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.counting("w1", 5)
	names := func(after string, limit uint32) (list string) {
		for _, a := range collect(t, c.ListAfter(c.ctx, after, limit)) {
			list += a.Name + " "
		}
		return list
	}
	equal(t, names("", 2), "w1-0 w1-1 ")
	equal(t, names("w1-1", 2), "w1-2 w1-3 ")
	equal(t, names("w1-3", 2)+names("w1-2x", 0)+names("x", 0), "w1-4 w1-3 w1-4 ")
}

func TestAnActorThatCannotBeRestoredSaysWhyAndCanBeForked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	url := c.run("a", "w1")
	equal(t, c.get(url+"/add"), "1")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	c.nodes["w2"].host.cursed.Store(c.inspect("a").Id, nil)
	c.kill("w1")
	c.eventually("it says why", func() bool { return strings.Contains(c.inspect("a").Reason, "on fire") })
	refused(t, errOf(c.Fork(c.ctx, "a", "b", 0)), connect.CodeAborted, "lost its instance on w1 and was rolled back to generation 1")
	equal(t, c.get(must(c.Fork(c.ctx, "a", "b", 1))(t).Urls[httpPort]+"/count"), "1")

	// One that was saved to its last moment has lost nothing.
	must(c.Suspend(c.ctx, "b"))(t)
	c.nodes["w2"].host.cursed.Store(c.inspect("b").Id, nil)
	ctx, leave := context.WithCancel(c.ctx)
	resume := background(func() error { return errOf(c.Resume(ctx, "b")) })
	c.eventually("it says why", func() bool { return strings.Contains(c.inspect("b").Reason, "on fire") })
	equal(t, c.get(must(c.Fork(c.ctx, "b", "c", 0))(t).Urls[httpPort]+"/count"), "1")
	leave()
	_ = resume()
}
