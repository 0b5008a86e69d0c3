package e2b

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/stet-run/stet/api/e2b"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// A user has the variables from stet token create --e2b, and perhaps a sandbox.
type user struct {
	t   *testing.T
	env map[string]string
	web *http.Client
	box description
	// header goes with each request.
	header map[string]string
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newUser(t *testing.T, c *localtest.Cluster, tenant string) user {
	var token struct{ Env map[string]string }
	c.In(t).JSON(&token, "token", "create", "--tenant", tenant, "--e2b")
	if !regexp.MustCompile(`^e2b_[0-9a-f]+$`).MatchString(token.Env["E2B_API_KEY"]) {
		t.Fatal("some of the packages would refuse the key's form")
	}
	pem, err := os.ReadFile(token.Env["SSL_CERT_FILE"])
	check(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(pem)
	toLoopback := func(ctx context.Context, network, to string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(to)
		return new(net.Dialer).DialContext(ctx, network, "127.0.0.1:"+port)
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DialContext: toLoopback, ForceAttemptHTTP2: true}
	return user{t: t, env: token.Env, web: &http.Client{Transport: transport, Timeout: localtest.Patience}}
}

// Do adds the headers that the packages do.
func (u user) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("X-API-Key", u.env["E2B_API_KEY"])
	r.Header.Set("X-Access-Token", u.box.AccessToken)
	r.Header.Set(address.SandboxHeader, u.box.SandboxID)
	for name, value := range u.header {
		r.Header.Set(name, value)
	}
	return u.web.Do(r)
}

// try makes a call, such as "GET /sandboxes/{id}".
func (u user) try(call, body string) (status int, answer string) {
	u.t.Helper()
	method, url, _ := strings.Cut(strings.Replace(call, "{id}", u.box.SandboxID, 1), " ")
	if strings.HasPrefix(url, "/") {
		url = u.env["E2B_API_URL"] + url
	}
	req, err := http.NewRequestWithContext(u.t.Context(), method, url, strings.NewReader(body))
	check(u.t, err)
	req.Header.Set("Content-Type", map[bool]string{false: "application/json", true: "application/octet-stream"}[strings.Contains(url, "/files?")])
	res, err := u.Do(req)
	check(u.t, err)
	defer res.Body.Close()
	data, err := io.ReadAll(res.Body)
	check(u.t, err)
	var compact bytes.Buffer
	if json.Compact(&compact, data) == nil {
		data = compact.Bytes()
	}
	return res.StatusCode, string(data)
}

func (u user) want(call, body string, status int, part string) string {
	u.t.Helper()
	got, answer := u.try(call, body)
	if got != status || !strings.Contains(answer, part) {
		u.t.Fatalf("%s %.80s: got %d %.300s, want %d with %.80q", call, body, got, answer, status, part)
	}
	return answer
}

func (u user) create(options string) user {
	u.t.Helper()
	u.box = description{}
	check(u.t, json.Unmarshal([]byte(u.want("POST /v2/sandboxes", options, 201, "")), &u.box))
	return u
}

// actor returns the sandbox's name within its tenant.
func (u user) actor() string { name, _, _ := strings.Cut(u.box.SandboxID, "-"); return name }

// A process is a command's stream.
type process struct {
	t      *testing.T
	pid    uint32
	events *connect.ServerStreamForClient[pb.ProcessReply]
}

func open[Req any](u user, method string, req *Req) process {
	u.t.Helper()
	c := connect.NewClient[Req, pb.ProcessReply](u, u.env["E2B_SANDBOX_URL"]+"/process.Process/"+method, connect.WithProtoJSON())
	events, err := c.CallServerStream(u.t.Context(), connect.NewRequest(req))
	check(u.t, err)
	events.Receive()
	check(u.t, events.Err())
	return process{u.t, events.Msg().Event.Start.Pid, events}
}

func (u user) start(line string) process {
	u.t.Helper()
	return open(u, "Start", &pb.Start{Process: &pb.Program{Cmd: "/bin/bash", Args: []string{"-c", line}}})
}

// want reads as much as the text has. The command's end reads as its status.
func (p process) want(text string) {
	p.t.Helper()
	got := ""
	for len(got) < len(text) && p.events.Receive() {
		e := p.events.Msg().Event
		got += string(e.Data.GetStdout()) + string(e.Data.GetStderr()) + e.End.GetStatus()
	}
	if got != text {
		p.t.Fatalf("got %q and %v, want %q", got, p.events.Err(), text)
	}
}

type description struct {
	SandboxID, State, Domain string
	AccessToken              string `json:"envdAccessToken"`
}
