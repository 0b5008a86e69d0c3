package command

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine"
)

type write struct {
	data   string
	stderr bool
}

// A script is a process that writes what the test sends it, and exits with 3.
type script struct {
	writes chan write
	input  bytes.Buffer
}

func (*script) ID() string                                         { return "s" }
func (*script) Pid() pidns.ActorPID                                { return 2 }
func (*script) TTY() bool                                          { return false }
func (*script) CloseInput() error                                  { return nil }
func (*script) Resize(_, _ uint16) error                           { return nil }
func (*script) SignalGroup(syscall.Signal, func(bool) error) error { return nil }
func (*script) Wait(context.Context) (int, error)                  { return 3, nil }
func (*script) Through(engine.Conduit)                             {}
func (*script) Retire() error                                      { return nil }
func (*script) Forget() error                                      { return nil }

func (s *script) WriteInputNoting(_ context.Context, p []byte, wrote func(int)) (int, error) {
	wrote(len(p))
	return s.input.Write(p)
}

func (*script) KillFirst() error { return nil }

func (s *script) ReadAllOutput(ctx context.Context, p []byte, deliver func(int, bool) error) error {
	return s.ReadOutput(ctx, p, deliver)
}

func (s *script) ReadOutput(ctx context.Context, p []byte, deliver func(int, bool) error) error {
	select {
	case w, ok := <-s.writes:
		if !ok {
			return io.EOF
		}
		return deliver(copy(p, w.data), w.stderr)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// say returns once the writes are on the log.
func (s *script) say(writes ...write) {
	for _, w := range append(writes, write{}) {
		s.writes <- w
	}
}

// instance returns the command of an instance in dir, which starts it in epoch 1 and recovers it later.
func instance(t *testing.T, dir string, epoch uint64, background bool) (*Command, *script) {
	s := &script{writes: make(chan write)}
	var err error
	set := NewSet(t.Context(), Config{
		Dir: dir, Epoch: epoch, Fail: func(err error) { t.Error(err) }, Spawn: func(context.Context, Spec) (Process, error) { return s, nil },
	})
	if epoch > 1 {
		err = errors.Join(set.Recover(), set.Adopt([]Process{s}))
	}
	c, startErr := set.Start(Spec{ID: "s", Args: []string{"x"}, Background: background})
	if err := errors.Join(err, startErr); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(set.Close)
	return c, s
}

type heard struct {
	out    [2]strings.Builder
	gaps   []string
	cursor Cursor
}

func (h *heard) hear(e Event) (err error) {
	if e.Gap != "" {
		h.gaps = append(h.gaps, e.Gap)
	} else if e.Stderr {
		h.out[1].Write(e.Data)
	} else {
		h.out[0].Write(e.Data)
	}
	h.cursor, err = ParseCursor(e.Cursor.String())
	return err
}

func (h *heard) all(t *testing.T, c *Command) {
	if code, err := c.Read(t.Context(), Owner, h.cursor, h.hear); code != 3 || err != nil {
		t.Fatalf("code %d, %v", code, err)
	}
}

func joined(lists ...[]write) (out [2]string) {
	for _, list := range lists {
		for _, w := range list {
			if w.stderr {
				out[1] += w.data
			} else {
				out[0] += w.data
			}
		}
	}
	return out
}

// Two instances share the writes before a cut. A reader has heard the first to its end, and goes on with the second.
func TestFailoverNeverRepeatsOrLosesSilently(t *testing.T) {
	writes := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) write {
		return write{strings.Repeat(rapid.StringMatching(`[ab]{1,3}`).Draw(t, "data"), rapid.SampledFrom([]int{1, 3000}).Draw(t, "times")), rapid.Bool().Draw(t, "stderr")}
	}), 0, 4)
	rapid.Check(t, func(rt *rapid.T) {
		saved, undone, after := writes.Draw(rt, "saved"), writes.Draw(rt, "undone"), writes.Draw(rt, "after")
		if rapid.Bool().Draw(rt, "same again") {
			after = append(undone[:len(undone):len(undone)], after...)
		}
		var h heard
		c, s := instance(t, t.TempDir(), 1, false)
		s.say(append(saved[:len(saved):len(saved)], undone...)...)
		close(s.writes)
		h.all(t, c)

		dir := t.TempDir()
		_, s = instance(t, dir, 1, false)
		s.say(saved...)
		c, s = instance(t, dir, 2, false)
		s.say(after...)
		close(s.writes)
		h.all(t, c)

		lost, again, gap := joined(undone), joined(after), false
		for i := range 2 {
			// With a gap for one output, the other may be taken back with it.
			once, twice, got := joined(saved, after)[i], joined(saved, undone, after)[i], h.out[i].String()
			matches := strings.HasPrefix(again[i], lost[i])
			right := matches && got == once || len(h.gaps) > 0 && got == twice
			if gap = gap || !matches; !right {
				rt.Fatalf("output %d is %.40q of %d bytes, with gaps %q", i, got, len(got), h.gaps)
			}
		}
		if gap != (len(h.gaps) > 0) {
			rt.Fatalf("gaps: %q", h.gaps)
		}
	})
}

func TestSilenceAfterFailoverEndsInAGap(t *testing.T) {
	var h heard
	c, s := instance(t, t.TempDir(), 1, false)
	s.say(write{data: "undone"})
	close(s.writes)
	h.all(t, c)

	c, s = instance(t, t.TempDir(), 2, false)
	c.set.patience = time.Millisecond
	s.say(write{data: "new"})
	_, err := c.Read(t.Context(), Owner, h.cursor, func(e Event) error {
		if e.Gap == "" {
			close(s.writes)
		}
		return h.hear(e)
	})
	if err != nil || h.out[0].String() != "undonenew" || len(h.gaps) != 1 {
		t.Fatalf("%q with gaps %q, %v", h.out[0].String(), h.gaps, err)
	}
}

func flood(s *script) (all []byte, run func()) {
	all = make([]byte, 2*journalLimit)
	_, _ = rand.NewChaCha8([32]byte{}).Read(all)
	return all, func() {
		for rest := all; len(rest) > 0; rest = rest[64<<10:] {
			s.writes <- write{data: string(rest[:64<<10])}
		}
		close(s.writes)
	}
}

func TestForegroundWaitsForAReaderThatKeepsBreaking(t *testing.T) {
	c, s := instance(t, t.TempDir(), 1, false)
	all, run := flood(s)
	go run()
	var h heard
	for broken := errors.New("broken"); ; {
		events := 0
		_, err := c.Read(t.Context(), Owner, h.cursor, func(e Event) error {
			if events++; events > 40 {
				return broken
			} else if events > 20 {
				return nil // Sent, and lost on the way.
			}
			return h.hear(e)
		})
		if err == nil && events <= 20 {
			break
		} else if err != nil && !errors.Is(err, broken) {
			t.Fatal(err)
		}
	}
	if h.out[0].String() != string(all) || len(h.gaps) > 0 {
		t.Fatalf("%d of %d bytes, with gaps %q", h.out[0].Len(), len(all), h.gaps)
	}
}

func TestBackgroundKeepsTheNewestAndSaysSo(t *testing.T) {
	c, s := instance(t, t.TempDir(), 1, true)
	all, run := flood(s)
	run()
	var h heard
	h.all(t, c)
	if got := h.out[0].String(); len(got) < 16<<20 || !strings.HasSuffix(string(all), got) || len(h.gaps) != 1 {
		t.Fatalf("%d bytes, with gaps %q", len(got), h.gaps)
	}
}

func TestWritesAreSafeToRepeat(t *testing.T) {
	dir := t.TempDir()
	c, s := instance(t, dir, 1, false)
	for at, p := range []string{"abc", "bcd", "c"} {
		if _, _, err := c.Write(t.Context(), Input{Data: []byte(p), At: new(uint64(at))}); err != nil {
			t.Fatal(err)
		}
	}
	c, _ = instance(t, dir, 2, false)
	if _, end, err := c.Write(t.Context(), Input{Data: []byte("f"), At: new(uint64(5))}); !errors.Is(err, ErrInputUndone) || end != 4 || s.input.String() != "abcd" {
		t.Fatalf("input %q, up to %d: %v", s.input.String(), end, err)
	}
}
