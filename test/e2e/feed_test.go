package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// feedOf returns an actor's records once it is removed, and checks that no counter falls.
func feedOf(t *testing.T, c *localtest.Cluster, tenant, name string) (story []string, last *v1.FeedRecord) {
	t.Helper()
	totals := func(r *v1.FeedRecord) []float64 {
		return []float64{r.GetRunningSeconds(), r.GetCpuSeconds(), r.GetMemoryMibSeconds(), float64(r.GetSentBytes()), float64(r.GetReceivedBytes()), float64(r.GetUploadedBytes())}
	}
	c.Eventually(func() error {
		for r, err := range c.Client().Feed(t.Context(), tenant, last.GetCursor(), false) {
			if err != nil {
				return err
			} else if r.Name != name {
				continue
			}
			if !slices.EqualFunc(totals(last), totals(r), func(before, now float64) bool { return before <= now }) {
				t.Errorf("a counter falls from\n%v to\n%v", last, r)
			}
			who, _, _ := strings.Cut(r.By, ":")
			story, last = append(story, strings.TrimSpace(fmt.Sprintln(r.Kind, who, r.Cause))), r
		}
		if last.GetKind() != "removed" {
			return errors.New(fmt.Sprint("the feed ends before the removal: ", story))
		}
		return nil
	})
	return story, last
}

func TestTheFeedCountsThroughAnActorsWholeLife(t *testing.T) {
	t.Parallel()
	const work = `
import socket, sys, time
s = socket.create_connection((sys.argv[1], 8000))
for _ in range(100):
    s.sendall(b"x" * 1000)
    s.recv(1000, socket.MSG_WAITALL)
while time.process_time() < 0.3: pass`
	c := localtest.Start(t, "--workers", "2")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
	acme, rounds := c.Tenant("acme"), 0
	round := func() {
		acme.Run("exec", "a", "--", "python3", "-c", work, networktest.Public.String())
		rounds++
	}
	then := func(c *localtest.Cluster, args ...string) { round(); c.Run(args...) }
	acme.Run("run", "--name", "a", "--interval", "0", "-l", "user=ada", "--", "sleep", "infinity")
	acme.Run("checkpoint", "a", "--label", "first")
	then(c, "move", "acme/a")
	round()
	c.CrashWorker(c.Inspect("acme/a").Node)
	then(acme, "suspend", "a")
	acme.Run("resume", "a")
	then(acme, "rollback", "a", "first")
	then(acme, "restart", "a")
	then(acme, "checkpoint", "a")
	before := c.Inspect("acme/a")
	c.Run("fault", "kill", before.Node)
	c.Await("acme/a", func(a localtest.Actor) bool { return a.State == "running" && a.Node != before.Node })
	then(acme, "rm", "a")

	story, last := feedOf(t, c, "acme", "a")
	if i := slices.Index(story, "running stet"); i > 1 && story[i-2] == "running admin move" && strings.HasPrefix(story[i-1], "pending") {
		story = slices.Delete(story, i, i+1) // The crash has outlasted the lease, and the same instance has gone on.
	}
	story = slices.DeleteFunc(story, func(s string) bool { return strings.HasPrefix(s, "pending") })
	want := []string{
		"create token", "running token create", "move admin", "running admin move", "suspend token", "suspended token suspend", "resume token", "running token resume",
		"rollback token", "running token rollback", "restart token", "running token restart", "running stet failover", "remove token", "removed token remove",
	}
	if !slices.Equal(story, want) {
		t.Errorf("the feed has\n%q, want\n%q", story, want)
	}
	least := int64(rounds) * 100_000
	if last.CpuSeconds < 0.3*float64(rounds) || last.SentBytes < least || last.SentBytes > least*3/2 || last.ReceivedBytes < least ||
		last.RunningSeconds < 0.3*float64(rounds) || last.MemoryMibSeconds == 0 || last.UploadedBytes == 0 || last.Labels["user"] != "ada" {
		t.Errorf("after %d rounds of work it has used %v", rounds, last)
	}

	url := runCounter(c, "web")
	for i := range 20 {
		expect(t, url+"/add", i+1)
	}
	c.Run("rm", "web")
	if _, last := feedOf(t, c, "", "web"); last.SentBytes < 20*30 || last.ReceivedBytes < 20*30 {
		t.Errorf("20 requests to a published port count as %v", last)
	}
	if own := acme.Run("feed", "-o", "json", "--after", "1"); !strings.Contains(own, `"name":"a"`) || strings.Contains(own, `"web"`) || strings.Contains(own, `"cursor":1,`) {
		t.Errorf("the tenant reads %s", own)
	}
	fails(t, acme, "only its own tenant's feed", "feed", "--tenant", "default")
	fails(t, c, "invalid tenant", "feed", "--tenant", "../acme")
	fails(t, acme, "out of range", "feed", "--after", "1000")
}

func TestAnIdleActorIsBilledUntilShortlyBeforeItsHostsDeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--interval", "0", "--", "sleep", "infinity")
	began := time.Now()
	c.Run("checkpoint", "a")
	c.Run("exec", "a", "--", "python3", "-c", "import time\nwhile time.process_time() < 2: pass")
	time.Sleep(2*feed.MeterPeriod + time.Second) // The time itself is what must be billed.
	before, ran := c.Inspect("a"), time.Since(began)
	c.Run("fault", "kill", before.Node)
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node != before.Node })
	c.Run("rm", "a")
	if _, last := feedOf(t, c, "", "a"); last.CpuSeconds < 2 || last.RunningSeconds < (ran-2*feed.MeterPeriod).Seconds() {
		t.Errorf("it ran for %v, and has used %v", ran, last)
	}
}
