package engine_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSpawnRefusesBadCommands(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	a.Run("sh", "-c", "echo junk >junk; chmod +x junk")
	before := a.Run("ls", "/proc/1/fd")
	for _, bad := range []struct {
		program, dir string
		want         unix.Errno
	}{
		{"no-such-program", "", unix.ENOENT}, {"/etc/passwd", "", unix.EACCES}, {"/app/junk", "", unix.ENOEXEC}, {"true", "/nowhere", unix.ENOENT},
	} {
		_, err := a.Tree.Spawn(t.Context(), "bad", engine.Command{Args: []string{bad.program}, Env: enginetest.Env, Dir: bad.dir, Stdin: true})
		if failure, ok := errors.AsType[*engine.ExecError](err); !ok || failure.Err != bad.want {
			t.Errorf("%+v gave %v", bad, err)
		}
	}
	ended := a.Start("true").Session()
	_, err := ended.Wait(t.Context()) // For a process that it restores, init holds one more descriptor.
	must(t, err)
	for _, id := range []string{"", strings.Repeat("x", 97), ended.ID()} {
		if _, err := a.Tree.Spawn(t.Context(), id, engine.Command{Args: []string{"/bin/true"}}); err == nil {
			t.Errorf("the session name %q was accepted", id)
		}
	}
	must(t, ended.Forget())
	a.Move()
	if after := a.Run("ls", "/proc/1/fd"); after != before {
		t.Errorf("init had descriptors %q, and now has %q", before, after)
	}
}

func TestCommandStartsCleanAndUnprivileged(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	status := a.Run("cat", "/proc/self/status")
	for _, want := range []string{"Uid:\t0\t0\t0\t0", "CapPrm:\t00000000a00405fb", "CapBnd:\t00000000a00405fb", "SigBlk:\t0000000000000000", "SigIgn:\t0000000000000000", "Seccomp:\t2", "TracerPid:\t0"} {
		if !strings.Contains(status, want) {
			t.Errorf("no %q in:\n%s", want, status)
		}
	}
	if got := a.Run("sh", "-c", "ls /proc/$$/fd; pwd; cat /proc/1/mem 2>&1; true"); got != "0\n1\n2\n/app\ncat: /proc/1/mem: Permission denied\n" {
		t.Errorf("the command sees %q", got)
	}
}

func TestSessionsOutliveWorkersAndHosts(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	ended, unseen := a.Start("sh", "-c", "exit 3"), a.Start("sh", "-c", "read x; exit 4")
	killed, counter := a.Start("sleep", "1000"), a.Start("wc", "-l")
	ended.Wait()
	counter.Send("one\n")
	unseen.Send("\n")
	a.Detach()
	a.Attach()
	a.Move()
	counter.Send("two\n")
	must(t, errors.Join(counter.Session().CloseInput(), killed.Session().SignalGroup(unix.SIGTERM, noNote)))
	a.Move()
	counter.Expect("2\n")
	if got := fmt.Sprint(ended.Wait(), unseen.Wait(), killed.Wait(), counter.Wait()); got != "3 4 143 0" {
		t.Errorf("exit codes %s", got)
	}
	forgotten := ended.Session()
	must(t, errors.Join(forgotten.Forget(), forgotten.Forget()))
	if a.Move(); len(a.Tree.Sessions()) != 3 {
		t.Errorf("%d sessions after one of 4 was forgotten", len(a.Tree.Sessions()))
	}
}

func TestInputEndsThoughItsWorkerIsKilledInClosingIt(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	counter := a.Start("wc", "-l")
	counter.Send("one\n")
	must(t, counter.Session().BeginCloseInput())
	a.Detach()
	a.Attach()
	a.Move()
	if n, err := counter.Session().WriteInput(t.Context(), []byte("two\n")); n != 0 || err == nil {
		t.Errorf("a later write gave %d, %v", n, err)
	}
	must(t, counter.Session().CloseInput())
	counter.Expect("1\n")
	counter.Succeed()
}

func TestStreamsEndThoughAWorkerIsKilledInForgettingASession(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	for ended := range 4 {
		for _, tty := range []bool{false, true} {
			id := fmt.Sprint(tty, "-", ended)
			script := "trap '' HUP; touch begun-$0; cat; touch ended-$0"
			s, err := a.Tree.Spawn(t.Context(), id, engine.Command{Args: []string{"sh", "-c", script, id}, Env: enginetest.Env, Dir: "/app", Stdin: true, TTY: tty})
			must(t, err)
			a.Run("sh", "-c", "until [ -e begun-$0 ]; do sleep 0.01; done", id)
			must(t, s.BeginForget(ended))
			if ended == 0 { // The cut has the record.
				a.Move()
			} else {
				a.Detach()
				a.Attach()
			}
			if a.Tree.Session(id) != nil {
				t.Fatalf("session %s is back", id)
			}
			a.Run("sh", "-c", "until [ -e ended-$0 ]; do sleep 0.01; done", id)
		}
	}
	a.Move()
	a.Run("true")
}

func TestTerminalShellSurvives(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	shell := a.StartCommand(engine.Command{Args: []string{"bash", "--norc"}, Env: enginetest.Env, TTY: true, Rows: 30, Cols: 100})
	shell.Send("x=41; sh -c 'echo wait$((1+1)); exec sleep 1000'\n")
	shell.Expect("wait2")
	a.Move()
	shell.Send("\x03")
	shell.Expect("^C")
	shell.Send("echo $((x+1)) $(stty size)\n")
	shell.Expect("42 30 100")
	must(t, shell.Session().Resize(40, 120))
	shell.Send("stty size; exit 5\n")
	shell.Expect("40 120")
	if code := shell.Wait(); code != 5 {
		t.Errorf("exit code %d", code)
	}
}

func TestOutputIsExactAtEachCut(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	const script = `i=0; while [ ! -e stop ]; do echo $((i+=1)); done; echo end`
	out := a.Start("sh", "-c", script)
	churn(t, a, func(n int) bool { return n > 40 })
	a.Run("touch", "stop")
	out.Expect("end\n")
	for i, line := range strings.Fields(strings.TrimSuffix(out.String(), "end\n")) {
		if line != fmt.Sprint(i+1) {
			t.Fatalf("line %d is %q", i+1, line)
		}
	}
}

func TestReadOutputEndsWithTheCommand(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	s, err := a.Tree.Spawn(t.Context(), "s", engine.Command{Args: []string{"sh", "-c", "sleep 1000 & read x; echo out; echo err >&2"}, Env: enginetest.Env, Stdin: true})
	must(t, err)
	buf := make([]byte, 100)
	a.Hold()
	brief, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if n, err := s.WriteInput(brief, []byte("\n")); n != 0 || !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a write to a held tree gave %d, %v", n, err)
	}
	must(t, a.Tree.Resume())
	_, err = s.WriteInput(t.Context(), []byte("\n"))
	got := map[bool]string{}
	for err == nil {
		err = s.ReadOutput(t.Context(), buf, func(n int, stderr bool) error {
			got[stderr] += string(buf[:n])
			return nil
		})
	}
	if !errors.Is(err, io.EOF) || got[false] != "out\n" || got[true] != "err\n" {
		t.Errorf("read %v, then %v", got, err)
	}
}

func TestATerminalThatWasClosedForAWhileStillGivesOutput(t *testing.T) {
	t.Parallel()
	a := enginetest.New(t)
	const script = "exec </dev/null >/dev/null 2>&1; touch /closed; until [ -e /go ]; do sleep 0.05; done; echo Password: >/dev/tty; until [ -e /end ]; do sleep 0.05; done"
	s, err := a.Tree.Spawn(t.Context(), "s", engine.Command{Args: []string{"sh", "-c", script}, Env: enginetest.Env, TTY: true})
	must(t, err)
	a.Run("sh", "-c", "until [ -e /closed ]; do sleep 0.05; done")
	var got string
	read := func(ctx context.Context) error {
		buf := make([]byte, 100)
		return s.ReadOutput(ctx, buf, func(n int, _ bool) error { got += string(buf[:n]); return nil })
	}
	brief, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if err := read(brief); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("while the command has its terminal closed, a read gives %v", err)
	}
	a.Cut()
	a.Run("touch", "/go")
	for got != "Password:\r\n" {
		must(t, read(t.Context()))
	}
	a.Run("touch", "/end")
	if err := read(t.Context()); !errors.Is(err, io.EOF) {
		t.Errorf("after its end, a read gives %v", err)
	}
}
