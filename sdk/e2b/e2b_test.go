package e2b

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	pb "github.com/stet-run/stet/api/e2b"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

func TestProtocol(t *testing.T) {
	c := localtest.Start(t, "--workers=2")
	t.Run("together", func(t *testing.T) {
		for tenant, test := range map[string]func(*localtest.Cluster, user){
			"move": testMove, "timeout": testPauseAtTimeout, "snapshot": testSnapshot, "owner": testAccess, "bad": testBadInput,
			"lent": testGatewayLendsNoRights, "secret": testNoNameOpensAPort, "commands": testCommands, "cleanup": testCleanUp,
			"copy": testACopysOwnSettings, "reboot": testConnectsShareAReboot, "sleeper": testASleeperIsNotPaused, "busy": testAUseAtTheTimeoutIsServed,
			"build": testTemplateBuilds, "image": testAnImagesHomeAndPath, "port": testAHeaderNamesAPort, "keys": testSecretsAndRules,
			"durable": testDurableConnections, "workdir": testNoImagesUserOrDirectoryBarsCommands, "number": testUploadsForAUserWithoutAnAccount,
		} {
			t.Run(tenant, func(t *testing.T) { t.Parallel(); test(c.In(t), newUser(t, c, tenant)) })
		}
	})
	t.Run("project", func(t *testing.T) {
		testAProjectsUploadTakesFewCheckpointsAndOutlivesItsHost(c.In(t), newUser(t, c, "project"))
	})
	t.Run("failover", func(t *testing.T) { testFailover(c.In(t), newUser(t, c, "failover")) })
}

func (u user) send(p process, text string) {
	u.t.Helper()
	u.want("POST /process.Process/SendInput", fmt.Sprintf(`{"process":{"pid":%d},"input":{"stdin":%q}}`, p.pid, base64.StdEncoding.EncodeToString([]byte(text))), 200, "")
}

func testMove(c *localtest.Cluster, u user) {
	u = u.create(`{"envVars":{"A":"1"}}`)
	cat := u.start(`echo $A $(whoami) $PWD; cat; exit 3`)
	cat.want("1 user /home/user\n")
	watcher := u.want("POST /filesystem.Filesystem/CreateWatcher", `{"path":"."}`, 200, "")
	c.Run("move", "move/"+u.actor())
	late := open(u, "Connect", &pb.Selection{Process: &pb.Selector{Pid: cat.pid}})
	u.send(cat, "moved\n")
	u.want("POST /process.Process/CloseStdin", fmt.Sprintf(`{"process":{"pid":%d}}`, cat.pid), 200, "")
	cat.want("moved\nexit status 3")
	late.want("moved\nexit status 3")

	large := strings.Repeat("large ", 1<<20)
	u.want("POST /files?path=a", large, 200, `"path":"/home/user/a"`)
	u.want("GET /files?path=~/a", "", 200, large)
	u.want("POST /filesystem.Filesystem/GetWatcherEvents", watcher, 200, `{"name":"a","type":"EVENT_TYPE_CREATE"}`)
	u.want("POST /filesystem.Filesystem/GetWatcherEvents", watcher, 200, `{}`)
	u.want("POST /files?path=/new/dir/b", "small", 200, "")
	u.start("stat -c %U:%G a /new /new/dir /new/dir/b | uniq").want("user:user\nexit status 0")
}

func testCommands(_ *localtest.Cluster, u user) {
	u = u.create("")
	const afterExit = `while kill -0 $$ 2>/dev/null && ! grep -qs Z.*zombie /proc/$$/status; do sleep 0.05; done; sleep 0.2`
	late := u.start(`{ ` + afterExit + `; echo late; } & exit 7`)
	late.want("late\nexit status 7")
	open(u, "Connect", &pb.Selection{Process: &pb.Selector{Pid: late.pid}}).want("exit status 7")

	server := u.start(`{ ` + afterExit + `; echo up; sleep 1d; } & echo $! >/tmp/job`)
	server.want("up\n")
	u.want("POST /process.Process/SendSignal", fmt.Sprintf(`{"process":{"pid":%d},"signal":"SIGNAL_SIGKILL"}`, server.pid), 200, "")
	server.want("exit status 0")
	u.start("while [ -e /proc/$(cat /tmp/job) ]; do sleep 0.05; done").want("exit status 0")

	u.start("echo a longer one >inbox; ln inbox link").want("exit status 0")
	u.want("POST /files?path=inbox", "new ", 200, "")
	u.start("cat link; ls -A").want("new inbox\nlink\nexit status 0")

	brief := u
	brief.header = map[string]string{"Connect-Timeout-Ms": "15000"}
	open(u, "Connect", &pb.Selection{Process: &pb.Selector{Pid: brief.start("sleep 1d; echo paid").pid}}).want("exit status 137")
}

func testCleanUp(c *localtest.Cluster, u user) {
	u = u.create(`{"envVars":{"PATH":"/opt/venv/bin"}}`)
	for range 2 { // The second round runs only if the sandbox has outlived the first.
		c.Run("exec", "cleanup/"+u.actor(), "--", "/bin/bash", "-c", `PATH=/usr/bin:/bin; cd /proc
			for pid in $(grep -lsxE 'sleep|sh' [0-9]*/comm | cut -d/ -f1); do kill -9 $pid; done
			kill -TERM -1; kill -9 -1; true`)
	}
	for _, verb := range []string{"checkpoint", "suspend", "resume", "restart"} { // The sandbox has no process but init.
		c.Run(verb, "cleanup/"+u.actor())
	}
	u.want("POST /files?path=/opt/d%F4%8F%BB%A4/f", "", 200, `"name":"f"`) // The user may not make that directory, whose name is in Latin-1.
	c.Run("exec", "cleanup/"+u.actor(), "--", "/bin/sh", "-c", `PATH=/usr/bin:/bin; cd /opt/d$(printf '\344') && test "$(stat -c %U . f | uniq)" = user`)
}

func testACopysOwnSettings(c *localtest.Cluster, u user) {
	u = u.create(`{"allow_internet_access":false}`)
	c.Run("exec", "copy/"+u.actor(), "--", "sh", "-c", "sed -i s,/home/user,/tmp, /etc/passwd")
	u.want("POST /sandboxes/{id}/snapshots", `{"name":"closed"}`, 201, "")
	u.create(`{"templateID":"closed"}`).want("GET /sandboxes/{id}", "", 200, `"allowInternetAccess":false`)
	u = u.create(`{"templateID":"closed","allow_internet_access":true}`)
	u.want("GET /sandboxes/{id}", "", 200, `"allowInternetAccess":true`)
	u.want("POST /files?path=~/a", "", 200, `"path":"/tmp/a"`)
}

func testConnectsShareAReboot(c *localtest.Cluster, u user) {
	u = u.create("")
	u.want("POST /sandboxes/{id}/pause", `{"memory":false}`, 204, "")
	before := c.Inspect("reboot/" + u.actor()).Epoch
	var connects sync.WaitGroup
	for range 8 {
		connects.Go(func() {
			if status, answer := u.try("POST /sandboxes/{id}/connect", ""); status > http.StatusCreated {
				u.t.Error(answer)
			}
		})
	}
	connects.Wait()
	if after := c.Inspect("reboot/" + u.actor()).Epoch; after != before+1 {
		u.t.Errorf("it went from epoch %d to %d", before, after)
	}
}

// Whether the use comes before, in or after the pause, it ends with a new timeout.
func testAUseAtTheTimeoutIsServed(c *localtest.Cluster, u user) {
	u = u.create(`{"autoPause":true,"autoResume":{"enabled":true}}`)
	u.want("POST /sandboxes/{id}/timeout", `{"timeout":1}`, 204, "")
	u.start("true").want("exit status 0")
	a, err := c.Client().Inspect(u.t.Context(), "busy/"+u.actor())
	if check(u.t, err); a.Spec.Lifetime.GetSeconds() != 300 {
		u.t.Errorf("its timeout is %v", a.Spec.Lifetime)
	}
}

func testASleeperIsNotPaused(c *localtest.Cluster, u user) {
	c.Run("run", "--name", "dozy", "--idle-after", "1s", "--", "sleep", "infinity")
	c.Run("update", "dozy", "--shared")
	u = u.create(`{"templateID":"dozy"}`)
	c.Await("sleeper/"+u.actor(), func(a localtest.Actor) bool { return a.State == "suspended" })
	u.want("POST /sandboxes/{id}/timeout", `{"timeout":3600}`, 204, "")
	u.start("true").want("exit status 0")
	u.want("POST /sandboxes/{id}/pause", "", 204, "")
	u.want("GET /sandboxes/{id}", "", 200, `"state":"paused"`)
}

func testFailover(c *localtest.Cluster, u user) {
	u = u.create("")
	cat := u.start("cat")
	u.send(cat, "one ")
	u.want("POST /files?path=note", "saved", 200, "")
	runner := u.start(`echo begun; until [ -e end ]; do echo $RANDOM; sleep 0.01; done | tee log`)
	runner.events.Receive()
	shown := string(runner.events.Msg().Event.Data.GetStdout())
	c.Run("fault", "kill", c.Inspect("failover/"+u.actor()).Node)
	u.send(cat, "two")
	cat.want("one two")
	u.want("GET /files?path=note", "", 200, "saved")
	u.want("POST /files?path=end", "", 200, "")
	for runner.events.Receive() {
		shown += string(runner.events.Msg().Event.Data.GetStdout())
	}
	check(u.t, runner.events.Err())
	if log := u.want("GET /files?path=log", "", 200, ""); shown != "begun\n"+log {
		u.t.Errorf("the reader has had %d bytes, and not the %d that the command has written", len(shown), len(log))
	}
}

func testDurableConnections(c *localtest.Cluster, u user) {
	u.want("POST /sandboxes", `{"metadata":{"stet.durable-connections":"yes"}}`, 400, `use \"true\"`)
	plain := u.create("")
	plain.want("POST /sandboxes/{id}/snapshots", `{"name":"plain"}`, 201, "")
	for _, template := range []string{"base", "plain"} {
		box := u.create(`{"templateID":"` + template + `","metadata":{"stet.durable-connections":"true"}}`)
		box.start("printf held").want("held")
		if a := c.Inspect("durable/" + box.actor()); !a.DurableConnections {
			u.t.Errorf("a sandbox from %s lacks durable connections", template)
		}
	}
	if c.Inspect("durable/" + plain.actor()).DurableConnections {
		u.t.Error("a sandbox has durable connections unasked")
	}
}

func testPauseAtTimeout(c *localtest.Cluster, u user) {
	u = u.create(`{"autoPause":true,"autoResume":{"enabled":true}}`)
	u.want("POST /files?path=note", "served", 200, "")
	u.start(`python3 -u -c 'from http.server import *; s = HTTPServer(("", 8000), SimpleHTTPRequestHandler); print(end="up"); s.serve_forever()'`).want("up")
	page := "GET http://8000-{id}." + u.box.Domain + "/note"
	u.want(page, "", 200, "served")
	u.want("POST /sandboxes/{id}/timeout", `{"timeout":1}`, 204, "")
	c.Await("timeout/"+u.actor(), func(a localtest.Actor) bool { return a.State == "suspended" })
	u.want("GET /health", "", 502, "was not found")
	if _, err := c.Try("resume", "timeout/"+u.actor()); err == nil || !strings.Contains(err.Error(), "lifetime") {
		u.t.Fatalf("resuming without a lifetime: %v", err)
	}
	c.Eventually(func() error { // The gateway hears of the pause a little later.
		if _, answer := u.try(page, ""); answer != "served" {
			return errors.New(answer)
		}
		return nil
	})
	u.want("DELETE /sandboxes/{id}", "", 204, "")
	u.want("GET http://8001-{id}."+u.box.Domain, "", 502, "The sandbox was not found")
}

func testSnapshot(c *localtest.Cluster, u user) {
	once := u
	once.header = map[string]string{"Idempotency-Key": "k"}
	u.box = once.create(`{"metadata":{"old":"1"}}`).box
	cat := u.start("cat")
	var snapshot struct{ SnapshotID string }
	check(u.t, json.Unmarshal([]byte(u.want("POST /sandboxes/{id}/snapshots", `{"name":"ready"}`, 201, "")), &snapshot))
	u.want("POST /sandboxes/{id}/pause", "", 204, "")
	u.want("POST /sandboxes/{id}/pause", "", 409, "")
	if again := once.create(`{"metadata":{"old":"1"}}`).box; again.SandboxID != u.box.SandboxID || again.State != "paused" {
		u.t.Fatalf("a repeated creation gave %+v", again)
	}
	u.want("DELETE /sandboxes/{id}", "", 204, "")
	u = u.create(`{"templateID":"ready","metadata":{"new":"2"}}`)
	u.want("GET /v2/sandboxes", "", 200, `"metadata":{"new":"2"}`)
	u.want("POST /process.Process/List", "{}", 200, fmt.Sprint(`"pid":`, cat.pid))
	if a := c.Inspect("snapshot/" + snapshot.SnapshotID); a.State != "suspended" || a.RestoredFrom != 0 {
		u.t.Fatalf("the snapshot has run: %+v", a)
	}
	stranger := newUser(u.t, c, "stranger")
	stranger.want("POST /v2/sandboxes", `{"templateID":"`+snapshot.SnapshotID+`"}`, 404, "was not found")
	stranger.want("DELETE /templates/"+snapshot.SnapshotID, "", 404, "")
	u.want("DELETE /templates/ready", "", 204, "")
}

func testAccess(c *localtest.Cluster, u user) {
	u = u.create("")
	u.want("POST /files?path=note", "secret", 200, "")
	stranger := newUser(u.t, c, "other").create("")
	if stranger.box.SandboxID = u.box.SandboxID; strings.Contains(stranger.want("GET /v2/sandboxes", "", 200, "sbx"), u.box.SandboxID) {
		u.t.Fatal("a stranger lists the sandbox")
	}
	for _, call := range []string{"GET ", "DELETE ", "POST /connect", "POST /pause", "POST /timeout", "POST /fork", "POST /snapshots", "PUT /network"} {
		stranger.want(strings.Replace(call, " ", " /sandboxes/{id}", 1), "", 404, "was not found")
	}
	stranger.want("GET /files?path=note", "", 401, "")
	stranger.want("POST /process.Process/List", "{}", 401, "")
	stranger.want("POST /ports/80-{id}", "", 403, "")
	guess := strings.Replace(u.box.SandboxID, u.actor(), "sbx"+strings.Repeat("a", address.NameDigits), 1)
	stranger.want("GET http://80-"+guess+"."+u.box.Domain, "", 502, "was not found")
	stranger.want("GET http://api."+u.box.Domain+"/v2/sandboxes", "", 403, "HTTPS")
	stranger.header = map[string]string{"X-Forwarded-Proto": "https"}
	stranger.want("GET http://api."+u.box.Domain+"/v2/sandboxes", "", 200, "sbx")
	token, _, _ := strings.Cut(u.box.AccessToken, ".")
	stranger.header = map[string]string{"Authorization": rpc.TokenIDScheme + " " + token}
	stranger.want("POST "+strings.TrimSuffix(u.env["E2B_API_URL"], "/e2b")+"/stet.v1.StetService/List", "{}", 401, "")

	sum := sha256.Sum256([]byte("note:read::" + u.box.AccessToken))
	query := "/files?signature=" + url.QueryEscape("v1_"+base64.RawStdEncoding.EncodeToString(sum[:]))
	urls := []string{"http://49983-{id}." + u.box.Domain + query, strings.TrimSuffix(u.env["E2B_SANDBOX_URL"], "/e2b") + query}
	stranger.box.AccessToken, stranger.header = "", map[string]string{"X-Forwarded-Proto": "https", address.SandboxHeader: ""}
	for _, signed := range urls {
		stranger.want("GET "+signed+"&path=note", "", 200, "secret")
		stranger.want("GET "+signed+"&path=/etc/passwd", "", 401, "invalid signature")
		stranger.want("POST "+signed+"&path=note", "", 401, "invalid signature")
	}

	c.Run("token", "revoke", token)
	u.want("GET /files?path=note", "", 401, "revoked")
	u.want("GET /sandboxes/{id}", "", 401, "revoked")
	for _, signed := range urls {
		stranger.want("GET "+signed+"&path=note", "", 401, "invalid signature")
	}
}

func testNoNameOpensAPort(c *localtest.Cluster, u user) {
	u = u.create("")
	u.start(`python3 -u -c 'from http.server import *; s = HTTPServer(("", 8000), SimpleHTTPRequestHandler); print(end="up"); s.serve_forever()'`).want("up")
	u.want("GET http://8000-{id}."+u.box.Domain, "", 200, "")
	var actor struct{ ID string }
	c.JSON(&actor, "inspect", "secret/"+u.actor())
	public := u.actor() + "-" + actor.ID // Metrics have both.
	for _, guess := range []string{public, public + strings.Repeat("0", 20)} {
		if status, _ := u.try("GET http://8000-"+guess+"."+u.box.Domain, ""); status == http.StatusOK {
			u.t.Errorf("%s opens the port", guess)
		}
	}
	inside := u // A program may hand its E2B_SANDBOX_ID to its tenant.
	inside.box.SandboxID = public
	inside.want("POST /sandboxes/{id}/connect", "{}", 200, u.box.SandboxID)
	inside.start(`echo "<$E2B_SANDBOX_ID>"`).want("<" + public + ">\n")
	var snapshot struct{ SnapshotID string }
	check(u.t, json.Unmarshal([]byte(u.want("POST /sandboxes/{id}/snapshots", "", 201, "")), &snapshot))
	u.want("GET /snapshots?sandboxID={id}", "", 200, snapshot.SnapshotID)
	if strings.Contains(c.Run("inspect", "secret/"+snapshot.SnapshotID), u.box.SandboxID) {
		u.t.Error("a snapshot has the ID of its sandbox")
	}

	old := address.SandboxPrefix + strings.Repeat("a", address.OldNameDigits)
	c.Run("fork", "secret/"+u.actor(), old)
	c.JSON(&actor, "inspect", old)
	u.want("GET http://8000-"+old+"-"+actor.ID+"."+u.box.Domain, "", 200, "")
	if metrics := c.Run("node", "metrics", c.Inspect(old).Node); strings.Contains(metrics, old) || !strings.Contains(metrics, actor.ID) {
		u.t.Error("metrics have the whole ID of an old sandbox, or none of it")
	}
	c.Run("fork", "--suspended", old, "of-old")
	c.Run("update", "of-old", "--shared")
	stranger := c.Tenant("stranger")
	if _, err := stranger.Try("fork", "--suspended", "--template", "of-old", "copy"); err == nil || !strings.Contains(err.Error(), "must first remove") {
		u.t.Errorf("a copy of an old sandbox's template gave %v", err)
	}
	c.Run("rm", old)
	stranger.Run("fork", "--suspended", "--template", "of-old", "copy")
}

func testGatewayLendsNoRights(_ *localtest.Cluster, u user) {
	u = u.create("")
	u.header = map[string]string{"X-Forwarded-Proto": "https", "Content-Type": "application/json"}
	api := "http://api." + u.box.Domain
	req, err := http.NewRequestWithContext(u.t.Context(), http.MethodPost, api, strings.NewReader(`{"name":"lent/`+u.actor()+`"}`))
	check(u.t, err)
	req.URL.Opaque = "x:" + rpc.ControllersURL + stetv1connect.ControlServiceLocateProcedure // It has no path that could be given a prefix.
	res, err := u.Do(req)
	check(u.t, err)
	if res.Body.Close(); res.StatusCode != http.StatusNotImplemented {
		u.t.Errorf("a request without a path got %s", res.Status)
	}
	u.want("POST "+api+"/ports/22-{id}", "", 403, "may not call")
	u.header["Connection"], u.header["Upgrade"] = "Upgrade", "websocket"
	u.want("POST "+api+"/ports/22-{id}", "", 403, "may not call")
}

func testBadInput(_ *localtest.Cluster, u user) {
	u = u.create(`{"mcp":null,"volumeMounts":[]}`)
	u.want("POST /files?path=kept", "whole", 200, "")
	for _, bad := range []struct {
		call, body string
		status     int
		text       string
	}{
		{"POST /v2/sandboxes", `{`, 400, "no JSON object"},
		{"POST /v2/sandboxes", strings.Repeat(" ", 1<<20+1), 400, "too long"},
		{"POST /v2/sandboxes", `{"timeout":-1}`, 400, "invalid timeout"},
		{"POST /v2/sandboxes", `{"timeout":"1"}`, 400, "invalid timeout"},
		{"POST /v2/sandboxes", `{"memoryMB":-1}`, 400, "out of range"},
		{"POST /v2/sandboxes", `{"envVars":{"A=":""}}`, 400, "environment variable"},
		{"POST /v2/sandboxes", `{"metadata":{"e2b.source":"x"}}`, 400, "reserved"},
		{"POST /v2/sandboxes", `{"templateID":"code-interpreter-v1"}`, 404, "code-interpreter-v1"},
		{"POST /v2/sandboxes", `{"templateID":"No Such"}`, 404, "was not found"},
		{"POST /v2/sandboxes", `{"mcp":{"a":{}}}`, 501, "mcp"},
		{"POST /v2/sandboxes", `{"network":{"maskRequestHost":"a"}}`, 501, "maskRequestHost"},
		{"POST /v2/sandboxes", `{"network":{"allowPublicTraffic":false}}`, 501, "allowPublicTraffic"},
		{"PATCH /v2/templates/a", "", 501, "this call on templates"},
		{"GET /sandboxes/{id}/metrics", "", 501, "metrics"},
		{"GET /sandboxes/a%2Fb", "", 404, "was not found"},
		{"GET /v2/sandboxes?nextToken=x", "", 400, "nextToken"},
		{"GET /v2/sandboxes?limit=0", "", 400, "limit"},
		{"GET /v2/sandboxes?template=%ff", "", 200, "[]"},
		{"POST /sandboxes/{id}/fork", `{"count":101}`, 400, "count"},
		{"POST /process.Process/SendSignal", `{"signal":"SIGNAL_SIGKILL"}`, 404, "no running process"},
		{"POST /filesystem.Filesystem/Remove", `{}`, 400, "no path"},
		{"POST /filesystem.Filesystem/RemoveWatcher", `{"watcherId":"../../../home"}`, 404, "no watcher"},
		{"GET /files?path=%ff", "", 400, "UTF-8"},
		{"GET /files?path=a&username=ghost", "", 400, "ghost"},
	} {
		u.want(bad.call, bad.body, bad.status, bad.text)
	}
	form := u
	form.header = map[string]string{"Content-Type": "multipart/form-data; boundary=b"}
	for _, size := range []int{10, 5 << 20} {
		form.want("POST /files?path=kept", "--b\r\nContent-Disposition: form-data; name=file\r\n\r\n"+strings.Repeat("x", size), 400, "unexpected EOF")
	}
	const part = "--b\r\nContent-Disposition: form-data; name=file\r\n\r\n"
	form.want("POST /files?path=one", part+"first\r\n"+part+"second\r\n--b--\r\n", 400, "several files")
	u.want("GET /files?path=one", "", 200, "first")
	u.want("GET /files?path=kept", "", 200, "whole")
	if n := strings.Count(u.want("GET /v2/sandboxes", "", 200, ""), "sandboxID"); n != 1 {
		u.t.Fatalf("there are %d sandboxes", n)
	}
}
