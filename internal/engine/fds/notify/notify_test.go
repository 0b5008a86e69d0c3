package notify

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"
)

func TestMain(m *testing.M) {
	must(0, errors.Join(flag.Set("rapid.seed", "1"), flag.Set("rapid.checks", "40")))
	os.Exit(m.Run())
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newInstance() int { return must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)) }

func peek(instance int) []Event {
	for {
		if events, err := Peek(instance, math.MaxInt); !errors.Is(err, ErrAgain) {
			return must(events, err)
		}
		time.Sleep(time.Millisecond)
	}
}

// take reads the queue as a program does.
func take(instance int) (events []Event) {
	buf := make([]byte, must(Unread(instance)))
	if len(buf) > 0 {
		must(unix.Read(instance, buf))
	}
	for len(buf) > 0 {
		var head unix.InotifyEvent
		n := must(binary.Decode(buf, binary.NativeEndian, &head))
		e := Event{WD: head.Wd, Mask: head.Mask, Cookie: head.Cookie}
		if head.Len > 0 {
			e.Name = bytes.TrimRight(buf[n:n+int(head.Len)], "\x00")
		}
		events, buf = append(events, e), buf[n+int(head.Len):]
	}
	return events
}

// renumbered gives cookies numbers in the order of their first use.
func renumbered(events []Event) []Event {
	numbers := map[uint32]uint32{0: 0}
	for i, e := range events {
		if _, ok := numbers[e.Cookie]; !ok {
			numbers[e.Cookie] = uint32(len(numbers))
		}
		events[i].Cookie = numbers[e.Cookie]
	}
	return events
}

func TestPeekAndFillAgreeWithRead(t *testing.T) {
	top := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, original, filled := must(os.MkdirTemp(top, "")), newInstance(), newInstance()
		defer unix.Close(original)
		defer unix.Close(filled)
		must(0, errors.Join(os.Mkdir(dir+"/in", 0o700), os.Mkdir(dir+"/out", 0o700)))
		must(unix.InotifyAddWatch(original, dir, unix.IN_ALL_EVENTS))
		must(unix.InotifyAddWatch(original, dir+"/in", unix.IN_ALL_EVENTS))
		names := rapid.SampledFrom([]string{"a", "\xff\n", "in/a", "in/" + strings.Repeat("n", 255), "out/sixteen-bytes-16", "file"})
		for range rapid.IntRange(0, 40).Draw(t, "steps") {
			path := filepath.Join(dir, names.Draw(t, "name"))
			// A step that fails is as good as any other.
			switch rapid.IntRange(0, 7).Draw(t, "step") {
			case 0:
				_ = os.WriteFile(path, []byte("x"), 0o600)
			case 1:
				_ = os.Mkdir(path, 0o700)
			case 2:
				_, _ = os.ReadFile(path)
			case 3:
				_, _ = os.ReadDir(path)
			case 4:
				_ = os.Remove(path)
			case 5:
				_ = unix.Rename(path, filepath.Join(dir, names.Draw(t, "to")))
			case 6:
				_ = os.Chmod(path, 0o700)
			case 7:
				_, _ = unix.InotifyAddWatch(original, path, unix.IN_ALL_EVENTS)
			}
		}
		seen := peek(original)
		want := take(original)
		if !reflect.DeepEqual(seen, want) {
			t.Fatalf("peeked %v, then read %v", seen, want)
		}
		must(0, Fill(filled, seen))
		if got := take(filled); !reflect.DeepEqual(renumbered(got), renumbered(want)) {
			t.Fatalf("filled %v for %v", got, want)
		}
	})
}

func TestOverflowIsKept(t *testing.T) {
	dir, original, filled := t.TempDir(), newInstance(), newInstance()
	defer unix.Close(original)
	defer unix.Close(filled)
	must(unix.InotifyAddWatch(original, dir, unix.IN_OPEN|unix.IN_CLOSE))
	for before, size := -1, 0; size > before; before, size = size, must(Unread(original)) {
		for range 1000 {
			must(0, cause(unix.IN_OPEN, dir))
		}
	}
	seen := peek(original)
	if !reflect.DeepEqual(seen[len(seen)-1], Overflow()) {
		t.Fatalf("the last of %d events is %v", len(seen), seen[len(seen)-1])
	}
	must(0, Fill(filled, seen))
	if want := append([]Event{Overflow()}, seen[:len(seen)-2]...); !reflect.DeepEqual(take(filled), want) {
		t.Error("the filled queue is not an overflow and as many events as fit")
	}
}

// This is all that a host that cannot show its queues saves.
func TestOverflowAlone(t *testing.T) {
	filled, want := newInstance(), []Event{Overflow()}
	defer unix.Close(filled)
	must(0, Fill(filled, want))
	if got := take(filled); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v", got)
	}
}

func BenchmarkQueue(b *testing.B) {
	var events []Event
	for i := range 100 {
		events = append(events, Event{WD: int32(i + 1), Mask: unix.IN_CREATE, Name: []byte("file")})
	}
	b.Run("Fill100", func(b *testing.B) {
		for b.Loop() {
			instance := newInstance()
			must(0, Fill(instance, events))
			b.StopTimer()
			unix.Close(instance)
			b.StartTimer()
		}
	})
	b.Run("Peek100", func(b *testing.B) {
		instance := newInstance()
		defer unix.Close(instance)
		must(0, Fill(instance, events))
		peek(instance)
		for b.Loop() {
			peek(instance)
		}
	})
}
