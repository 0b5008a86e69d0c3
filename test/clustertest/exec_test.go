package clustertest

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/node/worker"
	"github.com/stet-run/stet/internal/snapshot"
)

// addLossyWorker starts w1. Once lose is set, each connection that it has by then loses that many of its bytes, and breaks.
func (c *cluster) addLossyWorker(lose *atomic.Int64) {
	l := must(net.Listen("tcp", c.address(200, 0)))(c.t)
	c.t.Cleanup(func() { l.Close() })
	config := worker.Config{Name: "w1", Listen: c.address(11, 7200), Advertise: l.Addr().String(), Controllers: c.controllers, Identity: c.issue(pki.Worker, "w1")}
	carry := func(in net.Conn, lossy bool) {
		defer in.Close()
		out, err := net.Dial("tcp", config.Listen)
		if err != nil {
			return
		}
		defer out.Close()
		go func() { _, _ = io.Copy(out, in); out.Close() }()
		for buf := make([]byte, 32<<10); err == nil; {
			var n int
			if n, err = out.Read(buf); lossy && lose.Load() > 0 {
				_, _ = io.CopyN(io.Discard, out, lose.Load()) // It breaks either way.
				return
			} else if err == nil {
				_, err = in.Write(buf[:n])
			}
		}
	}
	go func() {
		for in, err := l.Accept(); err == nil; in, err = l.Accept() {
			go carry(in, lose.Load() == 0)
		}
	}()
	n := &node{host: &fakeHost{dir: c.t.TempDir(), instances: map[string]*fakeInstance{}, repo: snapshot.NewRepo(c.store)}}
	n.run = func(ctx context.Context) error {
		return worker.RunOn(ctx, config, mortalHost{n.host, &n.dead}, c.store)
	}
	c.add("w1", n)
	c.t.Cleanup(func() { c.kill("w1") })
	c.awaitReady()
}

// The worker's connection breaks with the stream's first message and some output in it. The caller has given no request id, and never repeats.
func TestAnExecThatItsControllerRepeatsGetsAllTheOutput(t *testing.T) {
	t.Parallel()
	const size = 512 << 10
	var lose atomic.Int64
	c := newCluster(t, 1, 0)
	c.addLossyWorker(&lose)
	c.run("a", "w1")
	controllers := must(rpc.NewControllers(c.issue(pki.Admin, "admin"), c.controllers))(t)
	defer controllers.Close()
	must(c.StartCommand(c.ctx, &v1.StartCommandRequest{Name: "a", Id: "s", Args: []string{"cat"}, Stdin: true}))(t)
	must(c.WriteCommand(c.ctx, &v1.WriteCommandRequest{Name: "a", Id: "s", Stdin: make([]byte, size), CloseStdin: true}))(t)
	lose.Store(size / 2)

	stream := stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL).Exec(c.ctx)
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	check(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: &v1.ExecStart{Name: "a", Session: "s"}}}))
	got := 0
	for ended := false; !ended; {
		res := must(stream.Receive())(t)
		_, ended = res.Kind.(*v1.ExecResponse_ExitCode)
		got += len(res.GetStdout())
	}
	check(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Done{Done: true}}))
	equal(t, got, size)
}

func TestTheEndOfInputAndASignalOutlastAFreeze(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "w1")
	controllers := must(rpc.NewControllers(c.issue(pki.Admin, "admin"), c.controllers))(t)
	defer controllers.Close()
	for code, req := range map[int32]*v1.ExecRequest{
		7:   {Kind: &v1.ExecRequest_CloseStdin{CloseStdin: true}},
		130: {Kind: &v1.ExecRequest_Signal{Signal: 2}},
	} {
		stream := stetv1connect.NewStetServiceClient(controllers, rpc.ControllersURL).Exec(c.ctx)
		check(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Start{Start: &v1.ExecStart{Name: "a", Session: fmt.Sprint("frozen-", code), Args: []string{"cat"}, Stdin: true}}}))
		rpc.EndWith(c.ctx, stream)
		must(stream.Receive())(t)
		check(t, stream.Send(req))
		equal(t, must(stream.Receive())(t).GetExitCode(), code)
		check(t, stream.Send(&v1.ExecRequest{Kind: &v1.ExecRequest_Done{Done: true}}))
		_, _ = stream.CloseRequest(), stream.CloseResponse()
	}
}
