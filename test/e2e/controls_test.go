package e2e

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

// reach prints which of DNS, TCP and UDP get an answer. A refusal must come at once.
const reach = `
import socket, sys
def attempt(name, call):
    try:
        call()
        print(name, end=" ")
    except TimeoutError:
        print("silence", end=" ")
    except OSError:
        pass
def exchange(kind):
    with socket.socket(socket.AF_INET, kind) as s:
        s.settimeout(20)
        s.connect((sys.argv[1], 8000))
        s.send(b"x")
        s.recv(1)
attempt("dns", lambda: socket.gethostbyname("far.example"))
attempt("tcp", lambda: exchange(socket.SOCK_STREAM))
attempt("udp", lambda: exchange(socket.SOCK_DGRAM))
`

func TestOutboundRulesFollowTheActor(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	networktest.Echo(t, c.World.Outside, netip.AddrPortFrom(networktest.Public, 8000))
	far := networktest.Public.String()
	url := runCounter(c, "none", "--node", "worker-1", "--outbound", "none")
	for name, flags := range map[string][]string{"free": nil, "there": {"--outbound", far}, "elsewhere": {"--outbound", "203.0.113.0/24"}} {
		c.Run(append(append([]string{"run", "--name", name, "--node", "worker-1"}, flags...), "--", "sleep", "infinity")...)
	}
	want := map[string]string{"none": "", "free": "dns tcp udp", "there": "dns tcp udp", "elsewhere": "dns"}
	hold := func(when string) {
		for name, want := range want {
			if got := strings.TrimSpace(c.Run("exec", name, "--", "python3", "-c", reach, far)); got != want {
				t.Errorf("%s, %s reaches %q, want %q", when, name, got, want)
			}
		}
	}
	hold("at first")
	expect(t, url+"/add", 1)
	c.CrashWorker("worker-1")
	hold("after a restart")
	c.Run("node", "drain", "worker-1")
	c.Run("fork", "none", "copy")
	want["copy"] = ""
	hold("after a drain")
	expect(t, url+"/add", 2)
	fails(t, c, "invalid outbound range", "run", "--name", "bad", "--outbound", "https://example.com", "--", "true")
}

func TestAProcessorLimitFollowsTheActor(t *testing.T) {
	t.Parallel()
	const burn = `
import time
began = time.monotonic()
while time.monotonic() - began < 2: pass
print(time.process_time() / (time.monotonic() - began) < 0.4)`
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--cpus", "0.2", "--", "sleep", "infinity")
	for _, when := range []string{"at first", "after a move"} {
		if got := c.Run("exec", "a", "--", "python3", "-c", burn); !strings.HasPrefix(got, "True") {
			t.Errorf("%s it used more than its limit", when)
		}
		c.Run("move", "a")
	}
	fails(t, c, "out of range", "run", "--name", "bad", "--cpus", "0.001", "--", "true")
}

func TestAnActorSeesItsOwnLimitsAsItsMachine(t *testing.T) {
	t.Parallel()
	const look = `
import os, re, time
def kB(name): return int(re.search(name + r": +(\d+) kB", open("/proc/meminfo").read())[1])
print(kB("MemTotal"), os.cpu_count(), len(os.sched_getaffinity(0)), open("/proc/cpuinfo").read().count("processor\t"))
held = b"x" * (150 << 20)
while kB("MemAvailable") > 150 << 10: time.sleep(0.05)`
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--cpus", "0.9", "--memory", "300MiB", "--", "sh", "-c", "exec sleep infinity 3</proc/meminfo 4</sys/devices/system/cpu/online")
	for _, when := range []string{"at first", "after a move"} {
		if got := c.Run("exec", "a", "--", "timeout", "60", "python3", "-c", look); strings.TrimSpace(got) != "307200 1 1 1" {
			t.Errorf("%s it saw %q", when, got)
		}
		c.Run("move", "a")
	}
	const held = `p=$(grep -lx sleep /proc/[0-9]*/comm | cut -d/ -f3); head -qn1 /proc/$p/fd/3 /proc/$p/fd/4; grep Cpus_allowed_list /proc/$p/status | tr -dc ,-`
	if got := strings.Join(strings.Fields(c.Run("exec", "a", "--", "sh", "-c", held)), " "); got != "MemTotal: 307200 kB 0" {
		t.Errorf("the restored program has %q", got)
	}
}

func TestLabelsLifetimesAndLatePorts(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	listed := func(labels ...string) string {
		return strings.Join(strings.Fields(c.Run(append([]string{"ls", "-q"}, labels...)...)), " ")
	}
	c.Run("run", "--name", "a", "--copy", "testdata/counter", "-l", "team=red,blue", "-l", "kind=web", "--", "python3", "server.py")
	c.Run("fork", "a", "b", "-l", "kind=copy", "--lifetime", "1h")
	c.Run("run", "--name", "c", "--lifetime", "1h", "--", "sleep", "infinity")
	if got := fmt.Sprint(listed("-l", "team=red,blue"), "|", listed("-l", "team=red,blue", "-l", "kind=copy"), "|", listed("-l", "team=")); got != "a b|b|" {
		t.Errorf("the filters give %q", got)
	}

	c.Run("publish", "a", "8000")
	url := c.Inspect("a").URLs[8000]
	expect(t, url+"/add", 1)
	c.Run("move", "a")
	expect(t, url+"/add", 2)
	fails(t, c, "invalid port", "publish", "a", "0")

	c.Run("update", "b", "--lifetime", "0")
	c.Run("suspend", "c")
	c.Run("update", "c", "--lifetime", "1s")
	c.Eventually(func() error {
		if got := listed(); got != "a b" {
			return fmt.Errorf("the actors are %s", got)
		}
		return nil
	})
}

func TestQuotasAndSharedActors(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	acme, other := c.Tenant("acme"), c.Tenant("other")
	c.Run("run", "--name", "base", "--memory", "256MiB", "--", "sleep", "infinity")
	c.Run("exec", "base", "--", "sh", "-c", "echo prepared >note")
	c.Run("suspend", "base")
	other.Run("run", "--name", "private", "--", "sleep", "infinity")
	for _, name := range []string{"base", "other/private", "missing"} {
		fails(t, acme, "no shared actor", "fork", "--template", name, "a")
	}
	fails(t, other, "may not share", "update", "private", "--shared")
	fails(t, c, "is a tenant's", "update", "other/private", "--shared")
	c.Run("update", "base", "--shared")

	c.Run("quota", "set", "acme", "--actors", "2", "--memory", "1GiB")
	fails(t, acme, "may not call", "quota", "set", "acme")
	acme.Run("fork", "--template", "base", "a")
	if got := acme.Run("exec", "a", "--", "cat", "note"); !strings.HasPrefix(got, "prepared") {
		t.Errorf("the copy has the note %q", got)
	}
	fails(t, other, "no shared actor", "fork", "--template", "acme/a", "stolen")
	fails(t, acme, "the quota is 1.0 GiB", "run", "--name", "big", "--", "true")
	acme.Run("fork", "a", "b")
	fails(t, acme, "quota of 2 actors", "fork", "a", "c")
	if got := other.Run("quota", "ls", "-o", "json"); strings.Contains(got, "acme") {
		t.Errorf("a tenant is shown another's quota: %s", got)
	}

	acme.Run("exec", "a", "--", "sh", "-c", "head -c 8M /dev/urandom >data")
	acme.Checkpoint("a")
	c.Run("quota", "set", "acme", "--stored", "4MiB")
	c.Eventually(func() error {
		if _, err := acme.Try("checkpoint", "a", "--label", "kept"); err == nil || !strings.Contains(err.Error(), "the quota is 4.0 MiB") {
			return fmt.Errorf("a label beyond the quota: %w", err)
		}
		return nil
	})
	acme.Checkpoint("a")
	label := func() string {
		return acme.Run("exec", "a", "--", "curl", "-sS", "-X", "POST", "--unix-socket", "/run/stet/socket", "http://stet/checkpoint?label=inside")
	}
	if got := label(); !strings.Contains(got, "the quota is 4.0 MiB") {
		t.Errorf("beyond the quota, the actor's own request for a label gets %s", got)
	}
	c.Run("quota", "set", "acme")
	if got := label(); !strings.Contains(got, "generation") {
		t.Errorf("without a quota it gets %s", got)
	}
	acme.Run("fork", "a", "c")
}

func TestWhatAForkKeepsOfARemovedActorCountsAsStored(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	acme := c.Tenant("acme")
	acme.Run("run", "--name", "parent", "--", "sleep", "infinity")
	acme.Run("exec", "parent", "--", "sh", "-c", "head -c 8M /dev/urandom >data")
	acme.Run("fork", "parent", "child")
	acme.Run("rm", "parent")
	c.Run("quota", "set", "acme", "--stored", "6MiB") // That is its first measure.
	fails(t, acme, "the quota is 6.0 MiB", "fork", "child", "another")
}

func TestACallThatAQuotaHasRefusedMayBeRepeated(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	acme := c.Tenant("acme")
	acme.Run("run", "--name", "a", "--memory", "128MiB", "--", "sleep", "infinity")
	calls := map[string]string{
		"Run":  `{"spec":{"name":"b","args":["sleep","infinity"],"memoryBytes":134217728},"requestId":"r"}`,
		"Fork": `{"name":"a","newName":"c","requestId":"r"}`,
	}
	for _, limits := range []struct {
		answer string
		flags  []string
	}{{"resource_exhausted", []string{"--memory", "128MiB"}}, {"ok ", nil}} {
		c.Run(append([]string{"quota", "set", "acme"}, limits.flags...)...)
		for method, message := range calls {
			if got := attempt(t, acme, "StetService/"+method, message); !strings.Contains(got, limits.answer) {
				t.Errorf("with the quota %v, %s gave %s", limits.flags, method, got)
			}
		}
	}
}

func TestATemplatesCopyHasNoneOfItsPast(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	acme := c.Tenant("acme")
	c.Run("run", "--name", "base", "--", "sh", "-c", "echo PRIVATE; touch ready; exec sleep infinity")
	c.Run("exec", "-d", "base", "--", "sh", "-c", "until test -e ready; do sleep 0.05; done", "PRIVATE")
	c.Eventually(func() error {
		var commands []struct {
			ExitCode *int `json:"exit_code"`
		}
		if c.JSON(&commands, "command", "ls", "base"); commands[0].ExitCode == nil {
			return errors.New("the command runs")
		}
		return nil
	})
	c.Run("exec", "-d", "base", "--", "sleep", "12345")
	c.Run("suspend", "base")
	c.Run("update", "base", "--shared")
	seesNone := func(name string, verbs ...string) {
		t.Helper()
		for _, verb := range verbs {
			if got := acme.Run(append(strings.Fields(verb), name)...); strings.Contains(got, "PRIVATE") {
				t.Errorf("%s %s gives %q", verb, name, got)
			}
		}
	}
	acme.Run("fork", "--suspended", "--template", "base", "a")
	seesNone("a", "logs")
	acme.Run("fork", "a", "b")
	seesNone("b", "logs", "command ls")
	if got := acme.Run("command", "ls", "b"); !strings.Contains(got, "12345") {
		t.Errorf("the running command is not among %s", got)
	}
	acme.Run("restart", "a", "--", "sh", "-c", "echo own; touch again; exec sleep infinity")
	acme.Run("exec", "a", "--", "sh", "-c", "until test -e again; do sleep 0.05; done")
	seesNone("a", "logs", "command ls")
	acme.Run("suspend", "a")
	if got := acme.Run("logs", "a"); strings.Contains(got, "PRIVATE") || !strings.Contains(got, "own") {
		t.Errorf("the copy has saved the log %q", got)
	}
	if got := c.Run("logs", "base"); !strings.Contains(got, "PRIVATE") {
		t.Errorf("the template has the log %q", got)
	}

	// Nor do the nodes' logs have what a tenant runs.
	fails(t, acme, `cannot run "PRIVATE"`, "run", "--name", "c", "--", "PRIVATE")
	logs, err := filepath.Glob(filepath.Join(c.Dir, "logs", "*.log"))
	must(t, err)
	var all []byte
	for _, path := range logs {
		text, err := os.ReadFile(path)
		must(t, err)
		all = append(all, text...)
	}
	if !strings.Contains(string(all), "cannot run") || strings.Contains(string(all), "PRIVATE") {
		t.Error("the nodes' logs lack that failure, or name its program")
	}
}
