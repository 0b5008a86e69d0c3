package command

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/snapshot/outlog"
)

func TestMain(m *testing.M) {
	if !reexec.Init() {
		m.Run()
	}
}

func give(t *testing.T, c *Command, in Input) {
	t.Helper()
	if _, _, err := c.Write(t.Context(), in); err != nil {
		t.Fatal(err)
	}
}

// killedInWrite writes p to a pipe as a worker does that is killed before it can note the outcome. It returns the pipe.
func killedInWrite(t *testing.T, c *Command, in Input) *os.File {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { r.Close() })
	defer w.Close()
	p, err := c.begin(in)
	for err == nil || errors.Is(err, unix.EAGAIN) {
		if _, err = c.conduit().Write(int(w.Fd()), p[:2]); err == nil {
			return r
		}
	}
	t.Fatal(err)
	return nil
}

// Two writers that give only an offset cannot be told from one that repeats itself.
func TestAWriteWithOnlyAnOffsetIsNeverLeftOutForAnothers(t *testing.T) {
	for name, writes := range map[string][2]string{
		"the same bytes":       {"yes\n", "yes\n"},
		"far behind the other": {"keep " + strings.Repeat("-", keptTail), "stop "},
	} {
		for _, repeated := range []bool{false, true} {
			c, s := instance(t, t.TempDir(), 1, false)
			first := Input{Data: []byte(writes[0]), At: new(uint64(0)), Request: "first", Exact: true}
			give(t, c, first)
			first.Repeated = true
			give(t, c, first)
			_, _, err := c.Write(t.Context(), Input{Data: []byte(writes[1]), At: new(uint64(0)), Request: "second", Exact: true, Repeated: repeated})
			if !errors.Is(err, ErrInputOverlaps) || s.input.String() != writes[0] {
				t.Errorf("%s: the second write gave %v, and the command has %d bytes", name, err, s.input.Len())
			}
		}
	}
}

func TestInputGoesOnAfterAWorkerIsKilledInAWrite(t *testing.T) {
	for name, in := range map[string]Input{"by place": {At: new(uint64(1))}, "by request": {Request: "r"}} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			in.Data = []byte("abcd")
			c, _ := instance(t, dir, 1, false)
			give(t, c, Input{Data: []byte("-")})
			first, _ := io.ReadAll(killedInWrite(t, c, in))
			c, s := instance(t, dir, 2, false)
			give(t, c, in)
			if taken, _ := c.Status(); string(first)+s.input.String() != "abcd" || taken != 5 {
				t.Errorf("the command got %q and then %q, and counts %d", first, s.input.String(), taken)
			}
		})
	}
}

func TestOutputDuringAWriteDoesNotChangeWhoseItIs(t *testing.T) {
	for name, in := range map[string]Input{"by place": {At: new(uint64(2))}, "by request": {Request: "r"}} {
		t.Run(name, func(t *testing.T) {
			dir, other := t.TempDir(), Input{Data: []byte("1234"), Request: "other"}
			in.Data = []byte("abcd")
			c, s := instance(t, dir, 1, false)
			c.process = halting{s}
			_, _, _ = c.Write(t.Context(), other)
			first, _ := io.ReadAll(killedInWrite(t, c, in))
			for range 2 * noteEvery >> 16 {
				s.say(write{data: strings.Repeat("x", 1<<16)})
			}
			c, after := instance(t, dir, 2, false)
			give(t, c, in)
			give(t, c, other)
			if got := s.input.String() + string(first) + after.input.String(); got != "12abcd34" {
				t.Errorf("the command got %q", got)
			}
		})
	}
}

func TestInputThatMayHaveArrivedIsNotSentAgain(t *testing.T) {
	for name, spoil := range map[string]func(*os.File) error{
		"the copier was killed too": receipt{UnderWay: true}.put,
		"another write's receipt":   receipt{At: 7}.put,
		"no receipt":                func(f *os.File) error { return os.Remove(f.Name()) },
	} {
		t.Run(name, func(t *testing.T) {
			dir, in := t.TempDir(), Input{Data: []byte("ab"), At: new(uint64(0))}
			c, _ := instance(t, dir, 1, false)
			killedInWrite(t, c, in)
			f, err := os.Create(c.set.receiptPath(c.name(), inputReceipt))
			if err = errors.Join(err, spoil(f), f.Close()); err != nil {
				t.Fatal(err)
			}
			c, s := instance(t, dir, 2, false)
			if _, _, err := c.Write(t.Context(), in); !errors.Is(err, ErrInputInDoubt) || s.input.Len() > 0 {
				t.Errorf("the command got %q, and the caller %v", s.input.String(), err)
			}
		})
	}
}

func TestOnlyARequestsRepetitionIsLeftOut(t *testing.T) {
	dir := t.TempDir()
	c, s := instance(t, dir, 1, true)
	all := func(c *Command) {
		for i := range keptWrites {
			give(t, c, Input{Data: []byte("same "), Request: fmt.Sprint(i), At: new(uint64(0))})
		}
	}
	all(c)
	all(c)
	if s.input.String() != strings.Repeat("same ", keptWrites) {
		t.Fatalf("the command got %q", s.input.String())
	}
	// The next instance knows them too, though the log has dropped their notes.
	for range 2 * journalLimit >> 16 {
		s.say(write{data: strings.Repeat("x", 1<<16)})
	}
	c, s = instance(t, dir, 2, true)
	if all(c); s.input.Len() > 0 {
		t.Errorf("the command got %q again", s.input.String())
	}
	if _, _, err := c.Write(t.Context(), Input{Data: []byte("x"), Request: "new", At: new(uint64(1 << 20))}); !errors.Is(err, ErrInputUndone) {
		t.Errorf("input after some that is missing gave %v", err)
	}
}

// A halting process takes two bytes of each write.
type halting struct{ *script }

func (h halting) WriteInputNoting(ctx context.Context, p []byte, wrote func(int)) (int, error) {
	n, _ := h.script.WriteInputNoting(ctx, p[:2], wrote)
	return n, io.ErrShortWrite
}

func TestTheRestOfARequestFollowsAnother(t *testing.T) {
	dir, in := t.TempDir(), Input{Data: []byte("abcd"), Request: "first"}
	c, before := instance(t, dir, 1, false)
	c.process = halting{before}
	_, _, _ = c.Write(t.Context(), in)
	c, after := instance(t, dir, 2, false)
	give(t, c, Input{Data: []byte("--"), Request: "second"})
	give(t, c, in)
	if got := before.input.String() + after.input.String(); got != "ab--cd" {
		t.Errorf("the command got %q", got)
	}
}

func TestOtherInputForAPlaceThatIsTakenIsRefused(t *testing.T) {
	c, s := instance(t, t.TempDir(), 1, false)
	long := strings.Repeat("0123456", keptTail)
	give(t, c, Input{Data: []byte(long), At: new(uint64(0))})
	give(t, c, Input{Data: []byte("keep "), At: new(uint64(len(long)))})
	give(t, c, Input{Data: []byte(long[:9]), At: new(uint64(0))})
	give(t, c, Input{Data: []byte(long + "ke"), At: new(uint64(0))})
	_, _, err := c.Write(t.Context(), Input{Data: []byte("do not delete"), At: new(uint64(len(long)))})
	if !errors.Is(err, ErrInputDiffers) || s.input.String() != long+"keep " {
		t.Errorf("the command got %q, and the caller %v", s.input.String()[len(long):], err)
	}
}

func TestATerminalsOutputOutlivesAWorkerThatIsKilledInARead(t *testing.T) {
	const text = "ends in \xff\xff"
	dir := t.TempDir()
	c, _ := instance(t, dir, 1, false)
	c.TTY = true
	var pipe [2]int
	if _, err := copier.Conn(time.Minute); errors.Join(err, unix.Pipe2(pipe[:], unix.O_CLOEXEC)) != nil {
		t.Fatal("no copier or pipe", err)
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	_, _ = unix.Write(pipe[1], []byte(text))
	if n, err := c.conduit().Read(pipe[0], false, make([]byte, maxCopy)); n != len(text) {
		t.Fatalf("read %d bytes, %v", n, err)
	}
	c, s := instance(t, dir, 2, false)
	close(s.writes)
	var h heard
	if h.all(t, c); h.out[0].String() != text {
		t.Errorf("got %q", h.out[0].String())
	}
}

func TestATerminalsOutputOutlivesACopierThatIsKilledBeforeItReads(t *testing.T) {
	c, _ := instance(t, t.TempDir(), 1, false)
	c.TTY = true
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	conn, err := copier.Conn(time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	receipt, killed := c.set.receiptPath(c.name(), outputReceipt), make(chan struct{})
	go func() { // The copier waits in its read, since the pipe is empty and blocks.
		defer close(killed)
		for begun := false; !begun && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			if f, err := os.Open(receipt); err == nil {
				state, _ := readReceipt(f)
				begun = state.UnderWay
				f.Close()
			}
		}
		copier.Kill(conn)
		lateReceipt(receipt)
		_, _ = w.WriteString("last")
	}()
	// A read takes only what was waiting as it began, or else one byte. Nothing may be lost or doubled up to the pipe's end.
	var got []byte
	for p, n := make([]byte, maxCopy), 1; n > 0 && err == nil; {
		n, err = c.conduit().Read(int(r.Fd()), false, p)
		got = append(got, p[:max(n, 0)]...)
		<-killed
		w.Close()
	}
	if string(got) != "last" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAWriteThatAnEarlierReleaseHasBegunIsNotDoubled(t *testing.T) {
	dir := t.TempDir()
	c, _ := instance(t, dir, 1, false)
	old, err := cbor.Marshal(struct{ Epoch, Input uint64 }{1, 3}) // It has taken "-ab".
	if err = errors.Join(err, c.journal.Append(outlog.System, old)); err != nil {
		t.Fatal(err)
	}
	instance(t, dir, 2, false)
	c, s := instance(t, dir, 3, false)
	give(t, c, Input{Data: []byte("-"), Request: "whole", At: new(uint64(0)), Repeated: true})
	for name, in := range map[string]Input{"without a place": {Repeated: true}, "that may be new": {At: new(uint64(1))}} {
		in.Data, in.Request = []byte("abcd"), "part"
		if _, _, err := c.Write(t.Context(), in); !errors.Is(err, ErrInputForgotten) {
			t.Errorf("a write %s gave %v", name, err)
		}
	}
	for range 2 {
		give(t, c, Input{Data: []byte("abcd"), Request: "part", At: new(uint64(1)), Repeated: true})
		give(t, c, Input{Data: []byte("efgh"), Request: "another writer's", At: new(uint64(0)), Fresh: true})
	}
	if s.input.String() != "cdefgh" {
		t.Errorf("the command got %q", s.input.String())
	}
}

func TestARepetitionThatComesTooLateIsRefused(t *testing.T) {
	dir, late := t.TempDir(), Input{Data: []byte("once"), Request: "late", At: new(uint64(0))}
	c, _ := instance(t, dir, 1, false)
	give(t, c, late)
	for i := range keptWrites {
		give(t, c, Input{Data: []byte("-"), Request: fmt.Sprint(i), Fresh: true})
	}
	c, s := instance(t, dir, 2, false)
	if _, _, err := c.Write(t.Context(), late); !errors.Is(err, ErrInputForgotten) {
		t.Errorf("the repetition gave %v", err)
	}
	give(t, c, Input{Data: []byte("first try, "), Request: "a", At: new(uint64(0)), Fresh: true})
	give(t, c, Input{Data: []byte("recent"), Request: "b", At: new(uint64(keptWrites))})
	if s.input.String() != "first try, recent" {
		t.Errorf("the command got %q", s.input.String())
	}
}

func TestARepetitionWithoutAnOffsetThatComesTooLateIsRefused(t *testing.T) {
	dir, late := t.TempDir(), Input{Data: []byte("once"), Request: "late", Began: time.Now().Add(-time.Second)}
	c, s := instance(t, dir, 1, false)
	give(t, c, Input{Data: late.Data, Request: late.Request, Fresh: true})
	for i := range keptWrites {
		give(t, c, Input{Data: []byte("-"), Request: fmt.Sprint(i), Fresh: true})
	}
	for _, began := range []time.Time{late.Began, {}} {
		if _, _, err := c.Write(t.Context(), Input{Data: late.Data, Request: late.Request, Began: began}); !errors.Is(err, ErrInputForgotten) {
			t.Errorf("the repetition of a call that began at %v gave %v", began, err)
		}
	}
	give(t, c, Input{Data: []byte("recent"), Request: "a", Began: time.Now()})
	c, after := instance(t, dir, 2, false)
	if _, _, err := c.Write(t.Context(), late); !errors.Is(err, ErrInputForgotten) {
		t.Errorf("the repetition at the next worker gave %v", err)
	}
	give(t, c, Input{Data: []byte("recent"), Request: "a", Began: late.Began})
	give(t, c, Input{Data: []byte(", first try"), Request: "b", Fresh: true})
	if got := strings.ReplaceAll(s.input.String()+after.input.String(), "-", ""); got != "oncerecent, first try" {
		t.Errorf("the command got %q", got)
	}
}

func TestAnAttemptThatItsRepetitionHasOvertakenIsNotDoubled(t *testing.T) {
	dir := t.TempDir()
	c, s := instance(t, dir, 1, true)
	give(t, c, Input{Data: []byte("ab"), Request: "the first is held up", Repeated: true})
	give(t, c, Input{Data: []byte("cd"), Request: "the second is held up", Fresh: true})
	give(t, c, Input{Data: []byte("cd"), Request: "the second is held up", Repeated: true})
	give(t, c, Input{Data: []byte("ef"), Request: "forgotten", Fresh: true})
	for i := range 3 * keptWrites {
		give(t, c, Input{Data: []byte("-"), Request: fmt.Sprint(i), Fresh: true})
	}
	arrive := func(c *Command) {
		give(t, c, Input{Data: []byte("ab"), Request: "the first is held up", Fresh: true})
		give(t, c, Input{Data: []byte("cd"), Request: "the second is held up", Repeated: true, Began: time.Now()})
		if _, _, err := c.Write(t.Context(), Input{Data: []byte("ef"), Request: "forgotten", At: new(uint64(4)), Repeated: true}); !errors.Is(err, ErrInputForgotten) {
			t.Errorf("the repetition of a write that is forgotten gave %v", err)
		}
	}
	arrive(c)
	for range 2 * journalLimit >> 16 {
		s.say(write{data: strings.Repeat("x", 1<<16)})
	}
	c, after := instance(t, dir, 2, true)
	arrive(c)
	if got := strings.ReplaceAll(s.input.String()+after.input.String(), "-", ""); got != "abcdef" {
		t.Errorf("the command got %q", got)
	}
}

func TestOtherInputForAPlaceThatIsTakenIsRefusedByTheNextWorker(t *testing.T) {
	dir, first := t.TempDir(), Input{Data: []byte(strings.Repeat("0123456", notedTail) + "keep "), At: new(uint64(0))}
	c, _ := instance(t, dir, 1, false)
	give(t, c, first)
	c, s := instance(t, dir, 2, false)
	give(t, c, first)
	_, _, err := c.Write(t.Context(), Input{Data: []byte("do not delete"), At: new(uint64(7 * notedTail))})
	if !errors.Is(err, ErrInputDiffers) || s.input.Len() > 0 {
		t.Errorf("the command got %q, and the caller %v", s.input.String(), err)
	}
}

func TestAnOvertakenAttemptIsRefusedOnceItsRepetitionIsForgotten(t *testing.T) {
	dir := t.TempDir()
	c, s := instance(t, dir, 1, true)
	give(t, c, Input{Data: []byte("ab"), Request: "numbered", Repeated: true})
	give(t, c, Input{Data: []byte("cd"), Request: "only timed", Began: time.Now().Add(-time.Minute)})
	for i := range 3 * keptWrites {
		give(t, c, Input{Data: []byte("-"), Request: fmt.Sprint(i), Repeated: true, Began: time.Now()})
	}
	arrive := func(c *Command) {
		t.Helper()
		for _, in := range []Input{
			{Request: "numbered", Fresh: true}, {Request: "numbered", Fresh: true, At: new(uint64(0))}, {Request: "only timed", Began: time.Now()},
		} {
			in.Data = []byte("!!")
			if _, _, err := c.Write(t.Context(), in); !errors.Is(err, ErrInputForgotten) {
				t.Errorf("the late attempt at %q gave %v", in.Request, err)
			}
		}
	}
	arrive(c)
	for range 2 * journalLimit >> 16 {
		s.say(write{data: strings.Repeat("x", 1<<16)})
	}
	c, after := instance(t, dir, 2, true)
	arrive(c)
	give(t, c, Input{Data: []byte("ef"), Request: "new", Fresh: true})
	c.forgotten.merge(0, bytes.Repeat([]byte{0xff}, sieveSize)...) // As after millions.
	taken, _ := c.Status()
	give(t, c, Input{Data: []byte("gh"), Request: "new, as its offset shows", At: &taken})
	if got := strings.ReplaceAll(s.input.String()+after.input.String(), "-", ""); got != "abcdefgh" {
		t.Errorf("the command got %q", got)
	}
}
