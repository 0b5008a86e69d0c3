package clustertest

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

// summary describes all that a call can change. After a stall of the machine, it waits for the workers to be heard again.
func (c *cluster) summary() (s string) {
	c.eventually("the workers are heard", func() bool {
		s = ""
		for _, a := range collect(c.t, c.List(c.ctx)) {
			s += fmt.Sprintln(a.Name, a.Id, a.State, a.Node, a.Epoch, a.Generation)
		}
		states, leader := c.states()
		s += states["w1"] + states["w2"]
		heard := func(name string) bool {
			return c.nodes[name] == nil || states[name] == "ready" || states[name] == "drained"
		}
		return leader != "" && heard("w1") && heard("w2") && !strings.Contains(s, "unreachable")
	})
	return s
}

// repeatingAPI leaves request ids to its caller. It repeats a call that is told to try again, as any is when a stall of the machine ends the leader's term.
func (c *cluster) repeatingAPI() stetv1connect.StetServiceClient {
	repeat := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, req connect.AnyRequest) (res connect.AnyResponse, err error) {
			c.eventually("a leader answers", func() bool {
				res, err = next(ctx, req)
				return connect.CodeOf(err) != connect.CodeUnavailable
			})
			return res, err
		}
	})
	return stetv1connect.NewStetServiceClient(c.as(pki.Admin, "admin", pki.Controller), "https://"+c.controllers[0], connect.WithInterceptors(repeat))
}

func TestALargeActorsCallsGetTheirFirstAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	api := c.repeatingAPI()
	s := specOf("a", "agent")
	s.Args, s.Labels = append(s.Args, strings.Repeat("x", 100<<10)), map[string]string{"k": "v"}
	must(c.Run(c.ctx, s, "", nil))(t)
	suspend := func() *v1.Actor {
		return must(api.Suspend(c.ctx, connect.NewRequest(&v1.SuspendRequest{Name: "a", RequestId: "1"})))(t).Msg.Actor
	}
	first := suspend()
	must(c.Resume(c.ctx, "a"))(t)
	must(c.Update(c.ctx, &v1.UpdateRequest{Name: "a", Publish: []uint32{10}}))(t)
	for range 2 {
		if again := suspend(); !proto.Equal(again, first) {
			t.Errorf("got %.900v, want %.900v", again, first)
		}
		c.kill("c1")
		c.start("c1")
		c.awaitReady()
	}
	check(t, c.Remove(c.ctx, "a"))
	again := suspend()
	equal(t, again.Id+again.State, first.Id+"suspended")
}

// Each call is made, and undone by a later one. Its repetition must then change nothing: in the
// same term, under a new leader, and under one whose predecessor died before it stored the answer.
func TestLateRepetitionsChangeNothing(t *testing.T) {
	t.Parallel()
	endpoint := outsideEtcd(t, 0)
	c := newCluster(t, 1, 2, endpoint)
	api := c.repeatingAPI()
	c.run("a", "w1")
	c.run("doomed", "w1")
	first := must(c.Checkpoint(c.ctx, "a", "first"))(t)
	say := func(res interface{ Any() any }, err error) string {
		if err != nil {
			return err.Error()
		}
		return fmt.Sprint(res.Any())
	}
	const id = "the same for all"
	calls := []struct {
		name string
		do   func() string
		undo func() error
	}{
		{"run", func() string {
			return say(api.Run(c.ctx, connect.NewRequest(&v1.RunRequest{Spec: specOf("b", "agent"), RequestId: id})))
		}, func() error { return c.Remove(c.ctx, "b") }},
		{"fork", func() string {
			return say(api.Fork(c.ctx, connect.NewRequest(&v1.ForkRequest{Name: "a", NewName: "c", RequestId: id})))
		}, func() error { return c.Remove(c.ctx, "c") }},
		{"remove", func() string {
			return say(api.Remove(c.ctx, connect.NewRequest(&v1.RemoveRequest{Name: "doomed", RequestId: id})))
		}, func() error { return errOf(c.Run(c.ctx, specOf("doomed", "agent"), "", nil)) }},
		{"move", func() string {
			return say(api.Move(c.ctx, connect.NewRequest(&v1.MoveRequest{Name: "a", RequestId: id})))
		}, func() error { return errOf(c.Move(c.ctx, "a", "w1")) }},
		{"resume", func() string {
			return say(api.Resume(c.ctx, connect.NewRequest(&v1.ResumeRequest{Name: "doomed", RequestId: id})))
		}, func() error { return errOf(c.Suspend(c.ctx, "doomed")) }},
		{"suspend", func() string {
			return say(api.Suspend(c.ctx, connect.NewRequest(&v1.SuspendRequest{Name: "a", RequestId: id})))
		}, func() error { return errOf(c.Resume(c.ctx, "a")) }},
		{"label", func() string {
			return say(api.Checkpoint(c.ctx, connect.NewRequest(&v1.CheckpointRequest{Name: "a", Label: "l", RequestId: id})))
		}, func() error { return errOf(c.Checkpoint(c.ctx, "a", "")) }},
		{"rollback", func() string {
			return say(api.Rollback(c.ctx, connect.NewRequest(&v1.RollbackRequest{Name: "a", Generation: first, RequestId: id})))
		}, func() error { return errOf(c.Checkpoint(c.ctx, "a", "")) }},
		{"wake", func() string {
			return say(api.Wake(c.ctx, connect.NewRequest(&v1.WakeRequest{RequestId: id})))
		}, func() error { return nil }},
		{"halt", func() string {
			return say(api.Halt(c.ctx, connect.NewRequest(&v1.HaltRequest{RequestId: id})))
		}, func() error { return errOf(c.Wake(c.ctx)) }},
		{"drain", func() string {
			c.eventually("a leader answers", func() bool {
				stream := must(api.Drain(c.ctx, connect.NewRequest(&v1.DrainRequest{Nodes: []string{"w1"}, RequestId: id})))(t)
				for stream.Receive() {
				}
				return connect.CodeOf(stream.Err()) != connect.CodeUnavailable
			})
			return "" // A stream's answer is not kept.
		}, func() error { return c.Uncordon(c.ctx, []string{"w1"}) }},
		{"uncordon", func() string {
			return say(api.Uncordon(c.ctx, connect.NewRequest(&v1.UncordonRequest{Nodes: []string{"w2"}, RequestId: id})))
		}, func() error { return c.Drain(c.ctx, []string{"w2"}, nil) }},
	}
	answers := map[string]string{}
	for _, call := range calls {
		answers[call.name] = call.do()
		check(t, call.undo())
	}
	refusal := func() error {
		return errOf(api.Remove(c.ctx, connect.NewRequest(&v1.RemoveRequest{Name: "later", RequestId: id})))
	}
	refused(t, refusal(), connect.CodeNotFound, "no actor")
	c.run("later", "")

	want := c.summary()
	restart := func(meanwhile func()) {
		c.kill("c1")
		meanwhile()
		c.start("c1")
		c.eventually("the leader knows it all", func() bool { _, leader := c.states(); return leader != "" && c.summary() == want })
	}
	for range 2 {
		for _, call := range calls {
			equal(t, call.name+call.do()+c.summary(), call.name+answers[call.name]+want)
		}
		refused(t, refusal(), connect.CodeNotFound, "no actor")
		restart(func() {})
	}
	restart(func() { forgetAnswers(c, endpoint) })
	for _, call := range calls {
		answer := call.do()
		equal(t, call.name+c.summary(), call.name+want)
		contains(t, answer, map[string]string{
			"run": "removed", "fork": "removed", "move": "running", "resume": "suspended again", "suspend": "aborted",
			"label": answers["label"], "rollback": "running", "halt": "aborted",
		}[call.name])
	}
}

func forgetAnswers(c *cluster, endpoint string) {
	etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{endpoint}}))(c.t)
	defer etcd.Close()
	for _, kv := range must(etcd.Get(c.ctx, "/stet/v1/requests/", clientv3.WithPrefix()))(c.t).Kvs {
		var e ledger.Entry
		check(c.t, json.Unmarshal(kv.Value, &e))
		e.Answer = nil
		must(etcd.Put(c.ctx, string(kv.Key), string(must(json.Marshal(e))(c.t))))(c.t)
	}
}

func TestAMoveOutlivesItsLeaderOnce(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2)
	c.run("a", "w1")
	_, leader := c.states()
	target := c.nodes["w2"].host
	target.slow.Lock()
	move := background(func() error { return errOf(c.Move(c.ctx, "a", "")) })
	c.eventually("the target restores", func() bool { return target.reading.Load() > 0 })
	c.kill(leader)
	target.slow.Unlock()
	check(t, move())
	equal(t, c.where("a"), "running on w2 in epoch 2")
}

func TestEveryChangeTakesARequestID(t *testing.T) {
	// These change nothing, or nothing more when they are repeated. The streams have the id in their first message.
	harmless := []protoreflect.Name{
		"List", "Inspect", "Logs", "Events", "History", "Check", "Export", "DescribeKey", "ListNodes", "ScrubNode", "ListTokens", "RevokeToken", "Overview",
		"AttachCommand", "ListCommands", "WriteCommand", "PullImage", "ImportImage", "ListImages", "ListQuotas", "ReadFeed", "RunArchive", "Exec",
		"UploadBuildFiles", "GetBuildFiles", "GetBuild", "CancelBuild", "GetTemplate", "ListTemplates", "ListSecrets",
	}
	internal := []protoreflect.Name{"ControlService", "WorkerService", "RelayService", "VoteService", "GatewayService", "GrantService"}
	for _, m := range procedures() {
		if !slices.Contains(internal, m.Parent().Name()) && !slices.Contains(harmless, m.Name()) && m.Input().Fields().ByName("request_id") == nil {
			t.Errorf("%s needs a request_id, or a place in this test's list", m.FullName())
		}
	}
}

func TestADurableCallNeedsItsCheckpoint(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 2)
	c.run("a", "w1")
	start := &v1.StartCommandRequest{Name: "a", Id: "job", Args: []string{"cat"}, Stdin: true, Durable: true, RequestId: "once"}
	c.nodes["w1"].host.unsavable.Store(true)
	refused(t, errOf(c.StartCommand(c.ctx, start)), connect.CodeAborted, "cannot be saved")
	c.nodes["w1"].host.unsavable.Store(false)
	must(c.StartCommand(c.ctx, start))(t)
	c.kill("w1")
	equal(t, len(must(c.Commands(c.ctx, "a"))(t)), 1)
}
