package e2e

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/proxy"
	"github.com/stet-run/stet/internal/host/fileop"
)

// attempt makes one request, as curl would. It returns the refusal, or "ok " and the answer without spaces.
func attempt(t *testing.T, tenant *localtest.Cluster, call, message string, headers ...string) string {
	method := http.MethodPost
	if strings.Contains(call, "Content") {
		method = http.MethodPut
	}
	body, err := request(t.Context(), tenant, method, "/stet.v1."+call, strings.NewReader(message), append(headers, "Content-Type", "application/json")...)
	if err != nil {
		return err.Error()
	}
	defer body.Close()
	answer, err := io.ReadAll(body)
	return fmt.Sprint("ok ", strings.ReplaceAll(string(answer), " ", ""), err)
}

func TestASuspendedActorAnswersARepetition(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	api, ctx := tenant.Client(), t.Context()
	send := func(call, message string) string { return attempt(t, tenant, call, message) }
	// In each message @ stands for the request id.
	calls := []struct{ call, message, want string }{
		{"CommandService/StartCommand", `{"name":"a","id":"job","args":["sh","-c","echo ran >>runs; cat >input"],"stdin":true,"requestId":"@1"}`, `"id":"job"`},
		{"CommandService/StartCommand", `{"name":"a","id":"loud","args":["sh","-c","seq 300000; exit 7"],"requestId":"@2"}`, `"exitCode":7`},
		{"CommandService/StartCommand", `{"name":"a","id":"gone","args":["sleep","infinity"],"requestId":"@3"}`, "has ended with code 137"},
		{"CommandService/RemoveCommand", `{"name":"a","id":"gone","requestId":"@4"}`, `"id":"gone"`},
		{"CommandService/SignalCommand", `{"name":"a","id":"job","signal":18,"requestId":"@5"}`, `"id":"job"`},
		{"CommandService/WriteCommand", `{"name":"a","id":"job","stdin":"eAo=","requestId":"@6"}`, `"stdinOffset":"2"`},
		{"FileService/Content?name=a&path=note&request_id=@7", "put\n", "ok "},
		{"FileService/RenameFile", `{"name":"a","path":"note","to":"moved","requestId":"@8"}`, "ok "},
		{"FileService/RenameFile", `{"name":"a","path":"missing","to":"moved","requestId":"@9"}`, "no such file"},
	}
	sendAs := func(i int, id string) string {
		return send(strings.ReplaceAll(calls[i].call, "@", id), strings.ReplaceAll(calls[i].message, "@", id))
	}
	for i := range calls {
		if got := sendAs(i, "first"); !strings.HasPrefix(got, "ok ") && !strings.Contains(got, calls[i].want) {
			t.Fatalf("%s gave %s", calls[i].call, got)
		}
	}
	tenant.Run("command", "wait", "a", "loud")
	// Two calls join these commands, which make their changes and are suspended before their ends.
	const linger = "; until [ -e go ]; do sleep 0.05; done"
	rename, err := proxy.FileKey(fileop.Rename, &v1.FileRequest{Name: "acme/a", Path: "moved", To: "kept", RequestId: "slow"})
	must(t, err)
	write, err := proxy.FileKey(fileop.Write, &v1.FileRequest{Name: "acme/a", Path: "late", RequestId: "slow"})
	must(t, err)
	for _, req := range []*v1.StartCommandRequest{
		{Name: "a", Id: "file-" + rename, RequestId: rename, Args: []string{"sh", "-c", "mv moved kept" + linger}},
		{Name: "a", Id: "file-" + write + "-0", RequestId: "file-" + write + "-0", Args: []string{"sh", "-c", "cat >t; mv t late" + linger}, Stdin: true},
	} {
		_, err := api.StartCommand(ctx, req)
		must(t, err)
	}
	unfinished := map[string]string{
		"FileService/RenameFile":                               `{"name":"a","path":"moved","to":"kept","requestId":"slow"}`,
		"FileService/Content?name=a&path=late&request_id=slow": "late\n",
	}
	interrupted := make(chan string, len(unfinished))
	for call, message := range unfinished {
		go func() { interrupted <- send(call, message) }()
	}
	tenant.Run("exec", "a", "--", "sh", "-c", "until [ -e kept ] && [ -e late ]; do sleep 0.05; done")
	tenant.Run("suspend", "a")

	for i, c := range calls {
		if got := sendAs(i, "first"); !strings.Contains(got, c.want) {
			t.Errorf("the repetition of %s %s gave %s, want %s", c.call, c.message, got, c.want)
		}
		if got := sendAs(i, "other"); !strings.Contains(got, "is suspended") {
			t.Errorf("a new %s gave %s", c.call, got)
		}
	}
	for call, message := range unfinished {
		for _, got := range []string{<-interrupted, send(call, message)} {
			if !strings.Contains(got, "in the middle of the call") {
				t.Errorf("an unfinished change gave %s", got)
			}
		}
	}
	if _, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Args: []string{"true"}}, nil); !strings.Contains(fmt.Sprint(err), "is suspended") {
		t.Errorf("a new RunCommand gave %v", err)
	}
	if _, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "gone", Args: []string{"sleep", "infinity"}, RequestId: "first3"}, nil); !strings.Contains(fmt.Sprint(err), "code 137") {
		t.Errorf("the repetition of a RunCommand whose command is removed gave %v", err)
	}
	ran := make(chan string, 1)
	go func() {
		r, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Id: "loud", Args: []string{"sh", "-c", "seq 300000; exit 7"}, RequestId: "first2"}, nil)
		ran <- fmt.Sprint(r.ExitCode, err)
	}()

	tenant.Run("resume", "a")
	tenant.Run("exec", "a", "--", "touch", "go")
	for call, message := range unfinished {
		if got := send(call, message); !strings.HasPrefix(got, "ok ") {
			t.Errorf("after the resumption %s gave %s", call, got)
		}
	}
	if got := <-ran; got != "7 <nil>" {
		t.Errorf("the repetition of a RunCommand gave %s", got)
	}
	if got := tenant.Run("exec", "a", "--", "cat", "runs", "kept", "late"); got != "ran\nput\nlate\n" {
		t.Errorf("the actor holds %q", got)
	}
}

func TestACallOnASuspendedActorBlamesAStoreThatIsDown(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("run", "--name", "a", "--", "sleep", "infinity")
	c.Run("suspend", "a")
	c.Run("fault", "kill", "store-2")
	c.Run("fault", "kill", "store-3")
	_, err := c.Client().StartCommand(t.Context(), &v1.StartCommandRequest{Name: "a", Args: []string{"true"}})
	if connect.CodeOf(err) != connect.CodeDeadlineExceeded || !strings.Contains(err.Error(), "a is suspended, and Stet cannot tell") {
		t.Errorf("the start gave %v", err)
	}
}

func TestARepetitionIsNotRefusedForGoodWhileNoWorkerIsUp(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	tenant := c.Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sleep", "infinity")
	start := func(attempt string) string {
		message := strings.NewReader(`{"name":"a","id":"job","args":["true"],"requestId":"r"}`)
		body, err := request(t.Context(), tenant, http.MethodPost, "/stet.v1.CommandService/StartCommand", message, "Content-Type", "application/json", "Stet-Attempt", attempt)
		if err != nil {
			return err.Error()
		}
		body.Close()
		return "ok"
	}
	if got := start("1"); got != "ok" {
		t.Fatal(got)
	}
	tenant.Run("suspend", "a")
	c.Run("fault", "kill", "worker-1")
	c.Eventually(func() error {
		var nodes []struct{ Name, State string }
		if c.JSON(&nodes, "node", "ls"); !slices.Contains(nodes, struct{ Name, State string }{"worker-1", "down"}) {
			return fmt.Errorf("the nodes are %v", nodes)
		}
		return nil
	})
	for attempt, want := range map[string]string{"1": "resume it first", "2": "cannot tell", "": "cannot tell"} {
		if got := start(attempt); !strings.Contains(got, want) {
			t.Errorf("attempt %q gave %s, want %s", attempt, got, want)
		}
	}
}

func TestAnExitedActorAnswersARepetition(t *testing.T) {
	t.Parallel()
	tenant := localtest.Start(t, "--workers=1").Tenant("acme")
	tenant.Run("run", "--name", "a", "--", "sh", "-c", "until [ -e end ]; do sleep 0.05; done")
	api, ctx := tenant.Client(), t.Context()
	calls := []struct{ call, message, want string }{
		{"CommandService/StartCommand", `{"name":"a","id":"job","args":["sh","-c","cat >input"],"stdin":true,"requestId":"@1"}`, `"id":"job"`},
		{"CommandService/WriteCommand", `{"name":"a","id":"job","stdin":"eAo=","requestId":"@2"}`, `"stdinOffset":"2"`},
		{"CommandService/SignalCommand", `{"name":"a","id":"job","signal":18,"requestId":"@3"}`, `"id":"job"`},
		{"FileService/Content?name=a&path=note&request_id=@4", "put\n", "ok "},
		{"FileService/RenameFile", `{"name":"a","path":"note","to":"moved","requestId":"@5"}`, "ok "},
	}
	check := func(id string, want func(int) string) {
		for i, c := range calls {
			if got := attempt(t, tenant, strings.ReplaceAll(c.call, "@", id), strings.ReplaceAll(c.message, "@", id)); !strings.Contains(got, want(i)) {
				t.Errorf("%s with the id %s gave %s, want %s", c.call, id, got, want(i))
			}
		}
	}
	check("first", func(i int) string { return calls[i].want })
	const closing = `{"name":"a","id":"job","closeStdin":true,"requestId":"close"}`
	closed := attempt(t, tenant, "CommandService/WriteCommand", closing)
	tenant.Run("command", "wait", "a", "job")
	last := &v1.StartCommandRequest{Name: "a", Id: "last", Args: []string{"sh", "-c", "touch end; exec sleep infinity"}, RequestId: "last"}
	_, _ = api.StartCommand(ctx, last) // The exit may come before its answer.
	tenant.Eventually(func() error {
		if a, err := api.Inspect(ctx, "a"); a.GetState() != "exited" {
			return fmt.Errorf("it is %s: %w", a.GetState(), err)
		}
		return nil
	})

	check("first", func(i int) string { return calls[i].want })
	check("other", func(int) string { return "has exited: see its logs" })
	if again := attempt(t, tenant, "CommandService/WriteCommand", closing); again != closed {
		t.Errorf("the end of the input gave %s, and then %s", closed, again)
	}
	if _, err := api.RunCommand(ctx, last, nil); connect.CodeOf(err) != connect.CodeAborted {
		t.Errorf("the repetition of a command that the exit has ended gave %v", err)
	}
}
