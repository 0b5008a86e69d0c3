package clustertest

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
)

// The follower's connection to the leader is older than the loss.
func TestACallThroughAFollowerIsNotToldOfAnEarlierLoss(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	c := newCluster(t, 3, 1)
	c.run("a", "")
	saved := must(c.Checkpoint(c.ctx, "a", "first"))(t)
	_, leader := c.states()
	follower := c.controllers[int(leader[1]-'0')%3]
	user := must(client.New(client.Config{Controllers: []string{follower}, Identity: c.issue(pki.Admin, "admin").PEM()}))(t)
	defer user.Close()
	for name, call := range map[string]func() error{
		"export": func() error { return errOf(user.Export(c.ctx, "a", 0, io.Discard, func() error { return nil })) },
		"share":  func() error { return errOf(user.Update(c.ctx, &v1.UpdateRequest{Name: "a", Shared: new(true)})) },
	} {
		must(user.Inspect(c.ctx, "a"))(t)
		c.awaitUptime("a")
		must(c.Rollback(c.ctx, "a", saved))(t)
		c.awaitUptime("a")
		if err := call(); connect.CodeOf(err) == connect.CodeAborted {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// awaitUptime returns once an instance has run for longer than the slack with which the leader dates losses.
func (c *cluster) awaitUptime(name string) {
	from := c.inspect(name).GetUsage().GetUptime().AsDuration()
	c.eventually("it has run on", func() bool { return (c.inspect(name).GetUsage().GetUptime().AsDuration() - from).Seconds() > 0.3 })
}

func TestARepeatedExportDoesNotReachANamesake(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	c := newCluster(t, 1, 1)
	c.run("a", "")
	req := connect.NewRequest(&v1.ExportRequest{Name: "a"})
	req.Header().Set("Stet-Attempt", "2")
	req.Header().Set("Stet-Waited", "3600000")
	stream := must(c.repeatingAPI().Export(c.ctx, req))(t)
	defer stream.Close()
	equal(t, stream.Receive(), false)
}

// The call begins under one leader and reaches the next, which may be a new process of the same controller. Its actor has hardly run since the loss, so its head cannot date that.
func TestANewLeaderDatesTheLossOfASuspendedActor(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	for _, controllers := range []int{1, 3} {
		t.Run(fmt.Sprint(controllers), func(t *testing.T) { testDatingOfALoss(t, newCluster(t, controllers, 1)) })
	}
}

func testDatingOfALoss(t *testing.T, c *cluster) {
	c.run("a", "")
	saved, beforeLoss := must(c.Checkpoint(c.ctx, "a", "first"))(t), time.Now()
	c.awaitUptime("a")
	must(c.Rollback(c.ctx, "a", saved))(t)
	must(c.Suspend(c.ctx, "a"))(t)
	afterLoss := c.awaitCalendars()
	fork := c.forkUnderNextLeader()
	fork("b", afterLoss, "")
	fork("c", beforeLoss, "rolled back")
}

// The worker that could tell how long ago the rollback was has died during the call.
func TestANewLeaderNamesTheLossThatFellWithinTheCall(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	c := newCluster(t, 3, 2)
	c.run("a", "")
	worker := must(c.Rollback(c.ctx, "a", must(c.Checkpoint(c.ctx, "a", ""))(t)))(t).Node
	began := c.awaitCalendars()
	c.kill(worker)
	c.forkUnderNextLeader()("b", began, "lost its instance on "+worker)
}

// The actor has not been saved since its first failover, and its worker has died during the call. So only the index can date that failover.
func TestANewLeaderDatesAFailoverWithoutTheActorsWorker(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	c := newCluster(t, 1, 2)
	c.runAndFailOver()
	c.awaitUptime("a")
	c.run("later", "w2") // Its record is written after all that came before.
	began := c.awaitCalendars()
	c.kill("c1", "w2")
	c.start("c1", "w1")
	c.repeatFork(c.controllers[0], "b", began, "lost its instance on w2")
}

// runAndFailOver returns once "a" has been saved on w1, has lost that worker, and runs on w2.
func (c *cluster) runAndFailOver() {
	c.run("a", "w1")
	must(c.Checkpoint(c.ctx, "a", ""))(c.t)
	c.kill("w1")
	c.eventually("it has failed over", func() bool { a := c.inspect("a"); return a.State == "running" && a.Node == "w2" })
}

// awaitCalendars returns a time before which every controller has dated all that the leader has written so far.
func (c *cluster) awaitCalendars() time.Time {
	dated := func(i int) int64 {
		saved, _ := statefile.Load[struct {
			Count struct {
				Value int64 `json:",string"`
			}
		}](filepath.Join(c.nodes[fmt.Sprint("c", i+1)].dir, "calendar"))
		return saved.Count.Value
	}
	serial, _, err := c.store.Get(c.ctx, "control/serial") // A call that changes an actor's phase has waited for that.
	check(c.t, err)
	for i := range c.controllers {
		c.eventually("the last write is dated", func() bool { return dated(i) >= must(strconv.ParseInt(string(serial), 10, 64))(c.t) })
	}
	return time.Now()
}

// forkUnderNextLeader kills the leader. It returns what repeats a fork of "a" that began at some time, at the next leader and
// through its follower. Both must tell of that loss, or succeed if it is empty.
func (c *cluster) forkUnderNextLeader() func(name string, began time.Time, loss string) {
	_, leader := c.states()
	if c.kill(leader); len(c.controllers) == 1 {
		c.start(leader)
		leader = ""
	}
	c.eventually("another leads", func() bool { _, next := c.states(); return next != "" && next != leader })
	return func(name string, began time.Time, loss string) {
		for i, address := range c.controllers {
			if fmt.Sprint("c", i+1) != leader {
				c.repeatFork(address, fmt.Sprint(name, i), began, loss)
			}
		}
	}
}

// repeatFork makes each attempt on a new connection, and like Stet's clients reads its clock only once that is ready.
// So the call never seems younger than it is, and older only by the time that the attempt takes.
// It repeats one that has been blamed for another loss only if that time was beyond the leader's slack.
func (c *cluster) repeatFork(controller, name string, began time.Time, loss string) {
	var err error
	const slack = 100 * time.Millisecond
	attempts := 0
	c.eventually("it is answered", func() bool {
		attempts++
		dialer := rpc.NewTransport(c.issue(pki.Admin, "admin"), pki.Controller)
		req, sent := connect.NewRequest(&v1.ForkRequest{Name: "a", NewName: fmt.Sprint(name, "-", attempts)}), time.Now()
		conn, dialErr := dialer.NewClientConn(c.ctx, "https", controller)
		if dialErr != nil {
			return false
		}
		defer conn.Close()
		req.Header().Set("Stet-Attempt", "2")
		req.Header().Set("Stet-Waited", fmt.Sprint(time.Since(began).Milliseconds()))
		_, err = stetv1connect.NewStetServiceClient(&http.Client{Transport: conn}, "https://"+controller).Fork(c.ctx, req)
		blamed := connect.CodeOf(err) == connect.CodeAborted && (loss == "" || !strings.Contains(err.Error(), loss))
		return connect.CodeOf(err) != connect.CodeUnavailable && (!blamed || time.Since(sent) < slack)
	})
	if loss == "" {
		check(c.t, err)
	} else {
		refused(c.t, err, connect.CodeAborted, loss)
	}
}

// The tests of this file run alone, as all clusters in this process share one agreed time, which another test puts a day back.
func TestALeaderWithoutAnIndexDatesARestart(t *testing.T) {
	wallclock.Agree(time.Now().UnixMilli(), time.Now())
	c := newCluster(t, 1, 1)
	c.run("a", "")
	before := time.Now()
	c.awaitUptime("a")
	must(c.Restart(c.ctx, "a"))(t)
	must(c.Suspend(c.ctx, "a"))(t)
	after := time.Now()
	c.wipe("c1")
	c.start("c1")
	c.awaitReady()
	c.repeatFork(c.controllers[0], "b", after, "")
	c.repeatFork(c.controllers[0], "c", before, "rolled back")
}

func TestAStepOfTheWallClockHidesNoRollback(t *testing.T) {
	defer func() { wallclock.Agree(time.Now().UnixMilli(), time.Now()) }()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	saved, before := must(c.Checkpoint(c.ctx, "a", "first"))(t), time.Now()
	c.awaitUptime("a")
	must(c.Rollback(c.ctx, "a", saved))(t)
	must(c.Suspend(c.ctx, "a"))(t)
	fork := c.forkUnderNextLeader()
	for _, name := range []string{"c8", "c9"} { // All nodes here share one clock, so two further ones outvote it.
		leader := stetv1connect.NewControlServiceClient(c.as(pki.Controller, name, pki.Controller), "https://"+c.controllers[0])
		must(leader.Announce(c.ctx, connect.NewRequest(&v1.AnnounceRequest{Version: uint32(version.Current), Address: c.address(9, 7100), ClockMs: time.Now().Add(time.Minute).UnixMilli()})))(t)
	}
	c.eventually("the agreed time has stepped", func() bool { return wallclock.Lag(time.Now()) > 0 })
	fork("b", before, "rolled back")
}
