package clustertest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

func (c *cluster) as(role pki.Role, name string, peer pki.Role) *http.Client {
	return &http.Client{Transport: rpc.NewTransport(c.issue(role, name), peer)}
}

// checkFreed fails unless the store holds nothing but heads, leases, feeds and the leader's own five keys.
func (c *cluster) checkFreed() {
	c.t.Helper()
	for _, o := range collect(c.t, c.store.List(c.ctx, "")) {
		if !strings.HasPrefix(o.Key, "heads/") && !strings.HasPrefix(o.Key, "leases/") && !strings.HasPrefix(o.Key, "probe") && !strings.HasPrefix(o.Key, "control/feeds/") &&
			o.Key != "control/serial" && o.Key != "control/holds" && o.Key != "access/gateway" && o.Key != "access/confined" && o.Key != "access/cluster-key" {
			c.t.Fatalf("%s is left in the store", o.Key)
		}
	}
}

func TestRunLeavesOneActorOrNone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	archive := func(w io.Writer) error { return errOf(w.Write(make([]byte, 3<<20))) }
	refused(t, errOf(c.Run(c.ctx, specOf("a", "missing"), "", archive)), connect.CodeInvalidArgument, "no such command")
	refused(t, errOf(c.Run(c.ctx, specOf("a/b", "agent"), "", nil)), connect.CodeInvalidArgument, "invalid name")
	refused(t, errOf(c.Run(c.ctx, nil, "", nil)), connect.CodeInvalidArgument, "invalid name")
	refused(t, errOf(c.Run(c.ctx, specOf("a", "agent"), "w9", archive)), connect.CodeFailedPrecondition, "w9 is no worker")
	unreadable := errors.New("unreadable")
	if _, err := c.Run(c.ctx, specOf("a", "agent"), "", func(w io.Writer) error { return errors.Join(archive(w), unreadable) }); !errors.Is(err, unreadable) {
		t.Fatal(err)
	}
	c.nodes["w1"].host.broken.Store(true)
	c.nodes["w2"].host.broken.Store(true)
	refused(t, errOf(c.Run(c.ctx, specOf("a", "agent"), "", archive)), connect.CodeFailedPrecondition, "on fire")
	equal(t, len(collect(t, c.List(c.ctx))), 0)
	c.checkFreed()

	c.nodes["w2"].host.broken.Store(false)
	refused(t, errOf(c.Run(c.ctx, specOf("a", "agent"), "w1", nil)), connect.CodeFailedPrecondition, "start on w1")
	a := must(c.Run(c.ctx, specOf("a", "agent"), "w2", archive))(t)
	equal(t, fmt.Sprint(a.State, " ", a.Node, " ", a.Epoch, a.RestoredFrom), "running w2 1 0")
	equal(t, c.get(a.Urls[httpPort]+"/seed"), fmt.Sprint(3<<20))
	refused(t, errOf(c.Run(c.ctx, specOf("a", "agent"), "", archive)), connect.CodeAlreadyExists, "exists")

	api := stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0])
	var ids [8]func() string
	for i := range ids {
		ids[i] = background(func() string {
			res, err := api.Run(c.ctx, connect.NewRequest(&v1.RunRequest{Spec: specOf("b", "agent"), RequestId: "once"}))
			if err != nil {
				return err.Error()
			}
			return res.Msg.Actor.Id
		})
	}
	for _, id := range ids {
		equal(t, id(), c.inspect("b").Id)
	}
	page := must(api.List(c.ctx, connect.NewRequest(&v1.ListRequest{PageSize: 1})))(t).Msg
	equal(t, page.Actors[0].Name, "a")
	page = must(api.List(c.ctx, connect.NewRequest(&v1.ListRequest{PageSize: 1, PageToken: page.NextPageToken})))(t).Msg
	equal(t, page.Actors[0].Name+page.NextPageToken, "b")

	must(c.Checkpoint(c.ctx, "a", ""))(t)
	check(t, errors.Join(c.Remove(c.ctx, "a"), c.Remove(c.ctx, "b")))
	refused(t, c.Remove(c.ctx, "a"), connect.CodeNotFound, "no actor")
	equal(t, len(c.nodes["w2"].host.all()), 0)
	c.checkFreed()
}

func TestSavedStates(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	url := c.run("a", "w1")
	equal(t, c.get(url+"/add"), "1")
	one := must(c.Checkpoint(c.ctx, "a", "one"))(t)
	equal(t, c.inspect("a").Generation, one)
	equal(t, must(c.History(c.ctx, "a"))(t)[0].Label, "one")
	equal(t, c.get(url+"/add"), "2")

	equal(t, must(c.Move(c.ctx, "a", ""))(t).Node, "w2")
	equal(t, must(c.Move(c.ctx, "a", "w2"))(t).Epoch, 2)
	refused(t, errOf(c.Move(c.ctx, "a", "w9")), connect.CodeFailedPrecondition, "w9 is no worker")
	equal(t, c.get(url+"/add"), "3")

	now, then := must(c.Fork(c.ctx, "a", "now", 0))(t), must(c.Fork(c.ctx, "a", "then", one))(t)
	equal(t, c.get(now.Urls[httpPort]+"/add")+c.get(then.Urls[httpPort]+"/add")+c.get(url+"/count"), "423")

	c.nodes["w2"].host.unsavable.Store(true)
	refused(t, errOf(c.Checkpoint(c.ctx, "a", "")), connect.CodeFailedPrecondition, "io_uring")
	refused(t, errOf(c.Suspend(c.ctx, "a")), connect.CodeFailedPrecondition, "io_uring")
	refused(t, errOf(c.Move(c.ctx, "a", "")), connect.CodeFailedPrecondition, "io_uring")
	c.nodes["w2"].host.unsavable.Store(false)
	equal(t, c.get(url+"/add"), "4")

	equal(t, must(c.Suspend(c.ctx, "a"))(t).State, "suspended")
	contains(t, c.get(url+"/count"), "503 stet: the actor is not running")
	equal(t, c.logs("a"), "1 2 3 4 ")
	refused(t, errOf(c.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"cat"}})), connect.CodeFailedPrecondition, "suspended")
	before := must(c.Resume(c.ctx, "a"))(t).Generation
	equal(t, c.get(url+"/count"), "4")

	refused(t, errOf(c.Rollback(c.ctx, "a", 999)), connect.CodeNotFound, "no generation 999")
	if a := must(c.Rollback(c.ctx, "a", one))(t); a.Generation <= before || a.State != "running" {
		t.Fatal(a)
	}
	equal(t, c.get(url+"/count"), "1")

	var followed buffer
	follow := background(func() error {
		return c.Logs(c.ctx, "a", true, func(r *v1.Record) error { return errOf(followed.Write(r.Data)) })
	})
	c.get(url + "/exit")
	check(t, follow())
	a := c.inspect("a")
	equal(t, fmt.Sprint(a.State, " ", a.GetExitCode(), " ", c.logs("a"), followed.String()), "exited 3 1 1 ")
	refused(t, errOf(c.Resume(c.ctx, "a")), connect.CodeFailedPrecondition, "exited")
	equal(t, must(c.Rollback(c.ctx, "a", one))(t).State, "running")

	var events []string
	check(t, c.Events(c.ctx, "", false, func(r *v1.Record) error { events = append(events, r.Name+" "+r.Stream+" "+string(r.Data)); return nil }))
	contains(t, strings.Join(events, ","), "then start epoch 1")
	for _, name := range []string{"a", "now", "then"} {
		equal(t, len(must(c.Check(c.ctx, name))(t).Problems), 0)
		check(t, c.Remove(c.ctx, name))
	}
	contains(t, c.get(url+"/count"), "404")
	c.checkFreed()
}

func TestFailingDeletesDoNotHoldAName(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	must(c.Checkpoint(c.ctx, "a", ""))(t)
	c.store.SetFault(func(op blobtest.Op, apply func() error) error {
		if op.Verb == "delete" {
			return errCut
		}
		return apply()
	})
	check(t, c.Remove(c.ctx, "a"))
	c.run("a", "")
}

func TestExecLosesNothingAcrossMoves(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "")
	input := make([]byte, 6<<20)
	rand.Read(input)
	var output bytes.Buffer
	ctx, stop := context.WithCancel(c.ctx)
	moves := background(func() (n int) {
		for ; errOf(c.Move(ctx, "a", "")) == nil; n++ {
		}
		return n
	})
	code, err := c.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"cat"}, Stdin: bytes.NewReader(input), Stdout: &output, Interrupted: func(why string) { t.Error(why) }})
	stop()
	if n := moves(); err != nil || code != 7 || n < 2 || !bytes.Equal(output.Bytes(), input) {
		t.Fatalf("after %d moves: code %d, %d bytes, %v", n, code, output.Len(), err)
	}
}

func TestExecAttachesAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	refused(t, errOf(c.Exec(c.ctx, client.Exec{Actor: "a", Args: []string{"dog"}})), connect.CodeInvalidArgument, "no such command")
	refused(t, errOf(c.Exec(c.ctx, client.Exec{Actor: "a", Session: "s"})), connect.CodeNotFound, "no session s")

	var notes buffer
	never, _ := io.Pipe()
	defer never.Close()
	resize, signals := make(chan *v1.TerminalSize), make(chan syscall.Signal)
	first := background(func() error {
		return errOf(c.Exec(c.ctx, client.Exec{
			Actor: "a", Session: "s", Args: []string{"cat"}, Stdin: never, Stderr: &notes, Terminal: &v1.TerminalSize{Rows: 1, Cols: 2}, Resize: resize,
		}))
	})
	resize <- &v1.TerminalSize{Rows: 3, Cols: 4}
	c.eventually("the sizes arrive", func() bool { return notes.String() == "1x2 3x4 " })
	must(c.Move(c.ctx, "a", "w2"))(t)
	c.eventually("it is attached again", func() bool { return notes.String() == "1x2 3x4 3x4 " })

	var wg sync.WaitGroup
	wg.Go(func() { signals <- syscall.SIGINT })
	equal(t, must(c.Exec(c.ctx, client.Exec{Actor: "a", Session: "s", Signals: signals}))(t), 130)
	wg.Wait()
	refused(t, first(), connect.CodeAborted, "someone else")
	equal(t, len(c.nodes["w2"].host.all()[0].Commands().List()), 0)
}

func TestRolesAreChecked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	base := "https://" + c.controllers[0]
	for _, role := range []pki.Role{pki.Worker, pki.Gateway} {
		api := stetv1connect.NewStetServiceClient(c.as(role, "x", pki.Controller), base)
		refused(t, errOf(api.Remove(c.ctx, connect.NewRequest(&v1.RemoveRequest{Name: "a"}))), connect.CodePermissionDenied, "may not call")
	}
	renew := connect.NewRequest(&v1.RenewRequest{Owner: &v1.Owner{Node: "w1", Lease: "x"}, Address: "x"})
	renew.Header().Set("Stet-Caller", "worker w1")
	for _, role := range []pki.Role{pki.Admin, pki.Worker, pki.Gateway} {
		control := stetv1connect.NewControlServiceClient(c.as(role, "other", pki.Controller), base)
		refused(t, errOf(control.Renew(c.ctx, renew)), connect.CodePermissionDenied, "may")
	}
	for _, role := range []pki.Role{pki.Worker, pki.Gateway} {
		workers := stetv1connect.NewWorkerServiceClient(c.as(role, "x", pki.Worker), "https://"+c.address(11, 7200))
		refused(t, errOf(workers.Stop(c.ctx, connect.NewRequest(&v1.StopRequest{}))), connect.CodePermissionDenied, "may not call")
	}
	in := tunnel.Instance{Address: c.address(11, 7200), ID: c.inspect("a").Id, Epoch: 1}
	for _, role := range []pki.Role{pki.Worker, pki.Controller} {
		config := c.issue(role, "x").ClientTLS(pki.Worker)
		_, _, err := in.Open(c.ctx, config, "80", "stream")
		contains(t, fmt.Sprint(err), "403")
		contains(t, fmt.Sprint(errOf(in.Resume(c.ctx, config, "stream", &tunnel.Resumption{}))), "403")
	}
	contains(t, fmt.Sprint(errOf(in.ResumeForwarded(c.ctx, c.issue(pki.Gateway, "x").ClientTLS(pki.Worker), "stream", time.Minute))), "403")

	contains(t, c.post(c.controllers[0], "", "/members", false, nil), "unauthenticated")
	for address, client := range map[string]*http.Client{
		c.address(1, 7101):  c.as(pki.Worker, "w1", pki.Controller),
		c.address(11, 7200): c.as(pki.Admin, "admin", pki.Worker),
	} {
		if res, err := client.Get("https://" + address + "/members"); err == nil {
			res.Body.Close()
			t.Fatalf("%s answers %s", address, res.Status)
		}
	}
	equal(t, c.inspect("a").State, "running")
}
