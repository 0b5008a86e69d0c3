package command

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stet-run/stet/internal/node/save"
)

// A stage is a command with one reader behind a Hold, and the actor that the test cuts.
type stage struct {
	save.Protector
	*script
	command        *Command
	costly, fenced atomic.Bool
	urges, saves   atomic.Int32

	mu             sync.Mutex
	now, protected save.Moment
	advanced       chan struct{}
	shown          strings.Builder
}

func (s *stage) Cheap() bool { return !s.costly.Load() }
func (s *stage) Urge() bool  { return s.urges.Add(1) > 0 }

func (s *stage) Protected() save.Moment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.protected
}

func (s *stage) AwaitProtected(ctx context.Context, m save.Moment) (save.Moment, error) {
	s.mu.Lock()
	protected, advanced := s.protected, s.advanced
	s.mu.Unlock()
	if protected <= m {
		select {
		case <-advanced:
		case <-ctx.Done():
		}
	}
	return s.Protected(), ctx.Err()
}

// cut takes one, and returns what gets it off the worker.
func (s *stage) cut() (deliver func()) {
	s.now++
	moment := s.now
	s.command.set.Mark(moment, false)
	s.command.set.Settle(false)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.advanced)
		s.protected, s.advanced = moment, make(chan struct{})
	}
}

// want lets some time pass, and compares what the reader has had since the last call.
func (s *stage) want(t *testing.T, after time.Duration, text string, urges int32) {
	t.Helper()
	time.Sleep(after)
	synctest.Wait()
	s.mu.Lock()
	defer s.mu.Unlock()
	if got := s.shown.String(); got != text || s.urges.Load() != urges {
		t.Fatalf("the reader has had %.40q after %d urges, want %.40q after %d", got, s.urges.Load(), text, urges)
	}
	s.shown.Reset()
}

func onStage(t *testing.T, durable bool, test func(*testing.T, *stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{advanced: make(chan struct{})}
		s.command, s.script = instance(t, t.TempDir(), 1, false)
		hold := &Hold{Actor: s, Heard: func() bool { return !s.fenced.Load() }}
		if durable {
			hold.Save = func() { s.saves.Add(1) }
		}
		show := func(e Event) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.shown.Write(e.Data)
			return nil
		}
		go func() {
			if _, err := s.command.ReadThrough(t.Context(), Owner, Cursor{}, hold.Gate, show); err == nil {
				_ = show(Event{Data: []byte("<exit>")})
			}
		}()
		test(t, s)
	})
}

func TestAReaderGetsExactlyWhatACutOffTheWorkerHolds(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.say(write{data: "one "})
		s.want(t, brief/2, "", 0)
		s.say(write{data: "two "})
		s.want(t, time.Second, "", 1)
		deliver := s.cut()
		s.say(write{data: "three"})
		s.want(t, time.Second, "", 1)
		deliver()
		s.want(t, 0, "one two ", 1)
		s.cut()()
		s.want(t, 0, "three", 1)
	})
}

func TestAnActorsExitShowsWhatIsHeld(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.say(write{data: "bye"})
		s.want(t, 0, "", 0)
		s.command.set.LiftHolds()
		s.want(t, 0, "bye", 0)
	})
}

func TestACommandThatKeepsWritingIsCutOnceASecond(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		for cuts, began := int32(0), time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if s.say(write{data: "."}); s.urges.Load() > cuts {
				cuts++
				s.cut()()
			}
		}
		if urges := s.urges.Load(); urges < 60 || urges > 60+urgeBurst {
			t.Errorf("%d cuts in a minute", urges)
		}
	})
}

func TestAShortCommandWaitsForNoCutUnlessItsExitDoes(t *testing.T) {
	for _, durable := range []bool{false, true} {
		onStage(t, durable, func(t *testing.T, s *stage) {
			s.say(write{data: "done"})
			if close(s.writes); durable {
				if s.want(t, time.Second, "", 0); s.saves.Load() == 0 {
					t.Fatal("no checkpoint has begun")
				}
				s.cut()()
				s.want(t, 0, "done<exit>", 0)
			} else {
				s.want(t, 0, "done<exit>", 1)
			}
		})
	}
}

func TestOutputStopsWaitingUntilACutGetsThrough(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.costly.Store(true)
		s.say(write{data: "one"})
		s.want(t, holdPatience-time.Second, "", 0)
		s.want(t, time.Second, "one", 0)
		s.say(write{data: "two"})
		s.want(t, 0, "two", 0)
		s.cut()()
		s.say(write{data: "three"})
		s.want(t, time.Second, "", 0)
	})
}

func TestHeldOutputNeverLeavesAnInstanceWithoutALease(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.say(write{data: "one"})
		s.fenced.Store(true)
		close(s.writes)
		s.want(t, 2*holdPatience, "", 0)
		s.fenced.Store(false)
		s.want(t, brief, "one<exit>", 1)
	})
}

func TestHeldOutputIsShownBeforeItsActorGoes(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.say(write{data: "bye"})
		s.want(t, 0, "", 0)
		s.command.set.LiftHolds()
		s.command.cancel(ErrRemoved)
		s.want(t, 0, "bye", 0)
	})
}

func TestNeitherAFloodNorAnAnswerWaitsForARoutineCut(t *testing.T) {
	onStage(t, false, func(t *testing.T, s *stage) {
		s.costly.Store(true)
		_, _, err := s.command.Write(t.Context(), Input{Data: []byte("question")})
		if err != nil {
			t.Fatal(err)
		}
		s.say(write{data: "answer"})
		s.want(t, 0, "answer", 0)
		began := time.Now()
		for range 4 * maxAhead / (32 << 10) {
			s.say(write{data: strings.Repeat("x", 32<<10)})
		}
		if waited := time.Since(began); waited > 0 {
			t.Errorf("the command has waited for %v", waited)
		}
	})
}
