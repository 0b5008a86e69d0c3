package e2e

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/node/network/networktest"
)

func suspended(a localtest.Actor) bool { return a.State == "suspended" }

func TestAnIdleActorSleepsAndAnyRequestWakesIt(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	url := runCounter(c, "a", "--idle-after", "1s", "--interval", "0")
	for n := 1; n <= 2; n++ {
		expect(t, url+"/add", n)
		epoch := c.Await("a", suspended).Epoch
		c.Run("logs", "a")
		if now := c.Inspect("a"); !suspended(now) || now.Epoch != epoch || now.LastError != "" {
			t.Fatalf("after a look at its logs: %+v", now)
		}
	}
	if got := c.Run("exec", "a", "--", "cat", "last"); got != "2" {
		t.Errorf("its last unsynced write is %q", got)
	}
	c.Await("a", suspended)
	c.Run("down")
	c.Up()
	expect(t, c.Inspect("a").URLs[8000]+"/add", 3)
}

func TestNoRequestIsLostToFallingAsleep(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	runCounter(c, "a", "--idle-after", "1s")
	c.Await("a", suspended)
	// The pauses straddle the idle time. A command leaves no connection open behind it.
	for n := range 8 {
		if got := c.Run("exec", "a", "--", "sh", "-c", "echo >> lines; wc -l < lines"); got != strconv.Itoa(n+1)+"\n" {
			t.Fatalf("command %d printed %q", n+1, got)
		}
		time.Sleep(time.Second + time.Duration(n)*50*time.Millisecond)
	}
}

func TestAnActorThatWorksOrWaitsForAnAnswerStaysAwake(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	networktest.Listen(t, c.World.Outside, ":9000")
	run := func(name, program string) {
		c.Run("run", "--name", name, "--idle-after", "1s", "--", "python3", "-c", "import socket, sys, time\n"+program, networktest.Public.String())
	}
	run("computes", "while True: sum(range(1000000)); time.sleep(0.02)")
	run("waits", "socket.create_connection((sys.argv[1], 9000)).recv(1)")
	run("half-closes", "c = socket.create_connection((sys.argv[1], 9000)); c.shutdown(socket.SHUT_WR); c.recv(1)")
	run("has-sent", "c = socket.create_connection((sys.argv[1], 9000), 0.5)\ntry: c.sendall(bytes(1 << 26))\nexcept TimeoutError: c.close(); time.sleep(3600)")
	run("polls", "while True: socket.socket(type=socket.SOCK_DGRAM).sendto(b'', (sys.argv[1], 9000)); time.sleep(0.2)")
	run("rests", "time.sleep(3600)")

	// This one may sleep until its request comes, and once it has answered. In between, only the request keeps it awake.
	c.Run("run", "--name", "answers", "--idle-after", "1s", "--port", "8000", "--", "python3", "-uc", `
import os, socket
os.mkfifo("answer")
c, _ = socket.create_server(("", 8000)).accept()
c.recv(65536); print("asked")
c.sendall(b"HTTP/1.0 200 OK\r\nContent-Length: 1\r\n\r\n" + open("answer", "rb").read()); os.system("sleep infinity")`)
	url, answered := c.Inspect("answers").URLs[8000], make(chan error, 1)
	var answer string
	go func() {
		var err error
		answer, err = localtest.Fetch(t.Context(), url+"/")
		answered <- err
	}()
	c.Await("answers", func(localtest.Actor) bool { return strings.Contains(c.Run("logs", "answers"), "asked") })
	asked := c.Inspect("answers").Epoch
	time.Sleep(4 * time.Second) // Nothing is to happen.
	for name, epoch := range map[string]uint64{"answers": asked, "computes": 1, "waits": 1, "half-closes": 1, "has-sent": 1, "polls": 1} {
		if now := c.Inspect(name); now.State != "running" || now.Epoch != epoch {
			t.Errorf("got %+v", now)
		}
	}
	c.Run("exec", "answers", "--", "sh", "-c", "printf 1 >answer")
	if must(t, <-answered); answer != "1" {
		t.Errorf("the answer is %q", answer)
	}
	c.Await("rests", suspended)
}

func TestAnAttachedReaderDoesNotUndoASuspension(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--idle-after", "1h", "--", "sleep", "infinity")
	api, ctx := c.Client(), t.Context()
	step := []string{"sh", "-c", "echo begun; until [ -e end ]; do sleep 0.05; done"}
	var executed, ran screen
	ended := make(chan error, 2)
	go func() {
		_, err := api.Exec(ctx, client.Exec{Actor: "a", Args: step, Stdout: &executed})
		ended <- err
	}()
	go func() {
		_, err := api.RunCommand(ctx, &v1.StartCommandRequest{Name: "a", Args: step}, func(e *v1.CommandEvent) { _, _ = ran.Write(e.GetStdout()) })
		ended <- err
	}()
	executed.await(c, "begun")
	ran.await(c, "begun")
	epoch := c.Inspect("a").Epoch
	c.Run("suspend", "a")
	time.Sleep(2 * time.Second) // Nothing is to happen.
	if now := c.Inspect("a"); !suspended(now) || now.Epoch != epoch {
		t.Errorf("its readers have woken it: %+v", now)
	}
	c.Run("exec", "a", "--", "touch", "end") // A new call does.
	must(t, errors.Join(<-ended, <-ended))
}

func TestAJobKeepsItsActorAwakeAndAServerOrPromptDoesNot(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	jobs := map[string]string{
		"shell":  "while :; do sleep 9; done",
		"left":   "nohup sh -c 'while :; do sleep 9; done' &",
		"node":   "node -e 'setInterval(() => {}, 9000)'",
		"thread": "python3 -c 'import threading\nwhile True: threading.Event().wait(9)'",
		"watchdog": `python3 -c 'import os, threading
def tick():
    while True: threading.Event().wait(9)
threading.Thread(target=tick).start(); os.system("sleep infinity")'`,
		"alarm":     "python3 -c 'import signal as s; s.signal(s.SIGALRM, print)\nwhile True: s.alarm(9); s.pause()'",
		"beside":    "python3 -m http.server & while :; do sleep 9; done",
		"listening": "python3 -c 'import socket, time; s = socket.create_server((str(), 80))\nwhile True: time.sleep(9)'",
		"by-server": `python3 -c 'import os, socket; s = socket.create_server(("", 80)); os.system("while :; do sleep 9; done")'`,
	}
	resting := map[string]string{
		"nothing":  "true",
		"server":   "nohup python3 -m http.server &",
		"launched": "node -e 'setInterval(() => {}, 500); require(`http`).createServer().listen(80)'; echo ended",
		"prompt":   "bash",
		"ticking":  "node -e 'setInterval(() => {}, 500); process.stdin.resume()'",
		"tail":     "tail -f /dev/null",
	}
	start := func(name, flags, script string) {
		c.Run("run", "--name", name, "--idle-after", "1s", "--", "sleep", "infinity")
		c.Run("exec", flags, name, "--", "sh", "-c", script)
	}
	epochs := map[string]uint64{}
	for name, script := range jobs {
		start(name, "-d", script)
		c.Run("move", name) // A restored wait looks different.
		epochs[name] = c.Inspect(name).Epoch
	}
	for name, script := range resting {
		start(name, map[bool]string{true: "-d", false: "-dt"}[name == "server"], script)
	}
	for range 2 {
		for name := range resting {
			c.Run("exec", name, "--", "true")
		}
		for name := range resting {
			c.Await(name, suspended)
		}
	}
	for name := range jobs {
		if now := c.Inspect(name); now.State != "running" || now.Epoch != epochs[name] {
			t.Errorf("got %+v", now)
		}
	}
}

func TestAnActorSleepsThroughALongWaitAndWakesForItsEnd(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	c.Run("run", "--name", "a", "--idle-after", "1s", "--", "sh", "-c", "sleep 40; exit 7")
	a := c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
	if *a.ExitCode != 7 || a.Epoch > 2 { // On a slow machine too little of the wait may be left to fall asleep.
		t.Errorf("got %+v", a)
	}
	t.Logf("it ended in epoch %d", a.Epoch)
}

func TestAJobOnTheEventLoopOfAServerOrPromptEnds(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "1")
	jobs := map[string]string{
		"listens": `python3 -c 'import asyncio, socket; s = socket.create_server(("", 80)); asyncio.run(asyncio.sleep(25)); exit(7)'`,
		"ticks":   "node -e 'setInterval(() => {}, 100); require(`net`).createServer().listen(80); setTimeout(() => process.exit(7), 25000)'",
		"reads":   "mkfifo input; bash -c 'read -t 25 <>input; exit 7'",
		"launches": `python3 -c 'import os, pathlib, threading
def watch(): pathlib.Path("/proc/thread-self/comm").write_text("as-in-java"); threading.Event().wait(25); os._exit(7)
threading.Thread(target=watch).start(); os.system("sleep infinity")'`,
	}
	for name, script := range jobs {
		c.Run("run", "--name", name, "--idle-after", "1s", "--", "sh", "-c", script)
	}
	for name := range jobs {
		a := c.Await(name, func(a localtest.Actor) bool { return a.State == "exited" })
		if t.Logf("%s ended in epoch %d", name, a.Epoch); *a.ExitCode != 7 {
			t.Errorf("got %+v", a)
		}
	}
}
