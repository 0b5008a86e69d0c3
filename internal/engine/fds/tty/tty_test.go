package tty

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/engine/nscall"
)

func TestMain(m *testing.M) {
	if !reexec.Init() {
		check(flag.Set("rapid.seed", "1"))
		p := openPair(func(*unix.Termios) {})
		check(inject(p.Slave, 'x')) // An empty terminal needs no keeper.
		for _, err := p.Peek(unshielded); errors.Is(err, nscall.ErrStarting); _, err = p.Peek(unshielded) {
			time.Sleep(time.Millisecond)
		}
		p.close()
		os.Exit(m.Run())
	}
}

func unshielded(f func(int) error) error { return f(-1) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(err error) { must(0, err) }

func openPair(change func(*unix.Termios)) Pair {
	master := must(unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0))
	check(unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0))
	p := Pair{master, must(OpenSlave(master))}
	modes := must(unix.IoctlGetTermios(master, unix.TCGETS2))
	change(modes)
	check(p.setModes(modes))
	return p
}

func (p Pair) close() {
	unix.Close(p.Master)
	unix.Close(p.Slave)
}

// reads returns what each read of fd gives until one would wait.
func reads(fd int) (all [][]byte) {
	for {
		buf := make([]byte, 8192)
		n, err := unix.Read(fd, buf)
		if errors.Is(err, unix.EAGAIN) {
			return all
		}
		all = append(all, buf[:must(n, err)])
	}
}

// observe lets output flow, ends the line being typed, and reads everything.
func (p Pair) observe() []any {
	seen := []any{p.blocked(), *must(unix.IoctlGetTermios(p.Master, unix.TCGETS2)), bytes.Join(reads(p.Master), nil)}
	check(inject(p.Slave, keyStart, '\n'))
	return append(seen, p.blocked(), reads(p.Slave))
}

func TestPeekChangesNothingAndFillRepeatsIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		raw := rapid.Bool().Draw(t, "raw")
		change := func(m *unix.Termios) {
			if raw {
				m.Lflag &^= unix.ICANON
			}
		}
		keys := rapid.SliceOf(rapid.SampledFrom([][]byte{
			{'a'}, {0xff}, {'\n'}, {'\r'}, {keyEOF}, {0x7f}, {keyLiteral, '\n'}, {keyLiteral, keyEOF}, {keyLiteral, keyLiteral},
		})).Draw(t, "keys")
		output := rapid.SliceOf(rapid.Byte()).Draw(t, "output")
		stop := Stop(rapid.IntRange(0, 2).Draw(t, "stop"))
		control, peeked, filled := openPair(change), openPair(change), openPair(change)
		defer control.close()
		defer peeked.close()
		defer filled.close()
		for _, p := range []Pair{control, peeked} {
			check(inject(p.Slave, bytes.Join(keys, nil)...))
			must(unix.Write(p.Slave, output))
			switch stop {
			case ByKey:
				check(inject(p.Slave, keyStop))
			case ByCall:
				check(unix.IoctlSetInt(p.Slave, unix.TCXONC, unix.TCOOFF))
			}
		}
		must(peeked.Peek(unshielded))
		check(filled.Fill(must(peeked.Peek(unshielded))))
		want := control.observe()
		for name, p := range map[string]Pair{"peeked": peeked, "filled": filled} {
			if got := p.observe(); !reflect.DeepEqual(got, want) {
				t.Fatalf("the %s terminal shows\n%q, not\n%q", name, got, want)
			}
		}
	})
}

// Writers of any habit fill the queue to the brim, also after a peek has repacked it.
func TestFullOutputSurvives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		raw := func(m *unix.Termios) { m.Iflag, m.Oflag, m.Lflag = 0, 0, 0 }
		p, restored := openPair(raw), openPair(raw)
		defer p.close()
		defer restored.close()
		var output []byte
		var q Queues
		for range 4 {
			for _, size := range rapid.SliceOfN(rapid.SampledFrom([]int{1, 100, 256, 1000, 1792, 2048, 65536}), 1, 3).Draw(t, "sizes") {
				for {
					chunk := bytes.Repeat([]byte{byte(len(output) / size)}, size)
					n, err := unix.Write(p.Slave, chunk)
					if err != nil {
						break
					}
					output = append(output, chunk[:n]...)
				}
			}
			if q = must(p.Peek(unshielded)); !bytes.Equal(q.Output, output) || q.Stop != Flowing {
				t.Fatalf("saw %d bytes of %d", len(q.Output), len(output))
			}
			if n := rapid.IntRange(0, 4000).Draw(t, "read"); rapid.Bool().Draw(t, "reads") {
				output = output[must(unix.Read(p.Master, make([]byte, n))):]
			}
		}
		check(restored.Fill(q))
		if !bytes.Equal(bytes.Join(reads(p.Master), nil), output) || !bytes.Equal(bytes.Join(reads(restored.Master), nil), q.Output) {
			t.Error("the queue changed")
		}
	})
}

// A terminal that was peeked at, and one filled from that, must give what an untouched one does.
func TestFullInputSurvives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lflag := rapid.SampledFrom([]uint32{0, unix.ICANON}).Draw(t, "mode")
		modes := func(m *unix.Termios) { m.Iflag, m.Lflag = unix.ICRNL, lflag }
		untouched, peeked, restored := openPair(modes), openPair(modes), openPair(modes)
		line := append(bytes.Repeat([]byte("ab\x7f"), rapid.IntRange(1, 600).Draw(t, "length")), rapid.SampledFrom([]byte("\r\n\x04")).Draw(t, "end"))
		for left := rapid.IntRange(3000, 40000).Draw(t, "size"); left > 0; left -= len(line) {
			n, _ := unix.Write(peeked.Master, line)
			for rest := line[:max(n, 0)]; len(rest) > 0; {
				sent, err := unix.Write(untouched.Master, rest)
				if rest = rest[max(sent, 0):]; err != nil && waiting(untouched.Slave) > 0 && Poll(untouched.Master, unix.POLLOUT) == 0 {
					t.Skip("its buffers are packed otherwise")
				}
			}
			waiting(peeked.Slave)
		}
		check(restored.Fill(must(peeked.Peek(unshielded))))
		all := func(p Pair) []byte {
			defer p.close()
			if lflag == 0 {
				return bytes.Join(reads(p.Slave), nil)
			}
			return bytes.Join(reads(p.Slave), []byte("|"))
		}
		if want, a, b := all(untouched), all(peeked), all(restored); !bytes.Equal(a, want) || !bytes.Equal(b, want) {
			t.Fatalf("%d bytes became %d after a peek and %d after a restore", len(want), len(a), len(b))
		}
	})
}

// TIOCINQ counts neither the line being typed, nor the end-of-file key, nor bytes on their way in.
func TestFullInputThatLooksSmallSurvives(t *testing.T) {
	for name, keys := range map[string]string{
		"long line":    "a\n" + strings.Repeat("b", 4093) + "c\x04d\x16\x7f\x16\ne\nf\x04",
		"end of file":  strings.Repeat("\x04", 4200) + "a\x04b\n",
		"just written": strings.Repeat(strings.Repeat("a", 51)+"\x04", 100),
	} {
		// Where the kernel's memory is hidden, input that looks small is taken, and may be echoed again.
		for _, hidden := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " hidden=", hidden), func(t *testing.T) {
				modes := func(m *unix.Termios) {
					if hidden {
						m.Lflag &^= unix.ECHO
					}
				}
				untouched, peeked, restored := openPair(modes), openPair(modes), openPair(modes)
				for _, p := range []Pair{untouched, peeked} {
					check(inject(p.Slave, []byte(keys[:52])...))
					check(Pair{Slave: p.Master}.write([]byte(keys[52:])))
				}
				if hidden {
					check(restored.Fill(must(peeked.takeAndReturn(false))))
				} else {
					check(restored.Fill(must(peeked.Peek(unshielded))))
				}
				all := func(p Pair) []byte {
					defer p.close()
					input := bytes.Join(reads(p.Slave), []byte("|"))
					return append(input, bytes.Join(reads(p.Master), nil)...)
				}
				if want, a, b := all(untouched), all(peeked), all(restored); !bytes.Equal(a, want) || !bytes.Equal(b, want) {
					t.Fatalf("%d bytes became %d after a peek and %d after a restore", len(want), len(a), len(b))
				}
			})
		}
	}
}

func TestALineThatIsTooLongSurvives(t *testing.T) {
	long := strings.Repeat("x", 5000)
	for _, keys := range []string{long + "\n", long + "\x04", long[:4095] + "\n", long + "\nnext\x7f\n" + long + "\n"} {
		untouched, peeked, restored := openPair(func(*unix.Termios) {}), openPair(func(*unix.Termios) {}), openPair(func(*unix.Termios) {})
		for _, p := range []Pair{untouched, peeked} {
			check(Pair{Slave: p.Master}.write([]byte(keys)))
			_, _, err := p.settle(false)
			check(err)
			reads(p.Master) // The echo is not all kept.
		}
		check(restored.Fill(must(peeked.Peek(unshielded))))
		all := func(p Pair) []byte {
			defer p.close()
			return bytes.Join(reads(p.Slave), []byte("|"))
		}
		if want, a, b := all(untouched), all(peeked), all(restored); len(want) < disciplineRoom || !bytes.Equal(a, want) || !bytes.Equal(b, want) {
			t.Errorf("%d bytes became %d after a peek and %d after a restore", len(want), len(a), len(b))
		}
	}
}

func TestInputForASlaveThatWasNeverOpened(t *testing.T) {
	open := func() Pair {
		return Pair{must(unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)), -1}
	}
	peeked, filled := open(), open()
	must(unix.Write(peeked.Master, []byte("one\ntw")))
	must(peeked.Peek(unshielded))
	check(filled.Fill(must(peeked.Peek(unshielded))))
	for _, p := range []Pair{peeked, filled} {
		if Poll(p.Master, 0) != 0 || must(unix.IoctlGetUint32(p.Master, unix.TIOCGPTLCK)) != 1 {
			t.Error("the master shows that its slave was opened")
		}
		must(unix.Write(p.Master, []byte("o\n")))
		check(unix.IoctlSetPointerInt(p.Master, unix.TIOCSPTLCK, 0))
		p.Slave = must(OpenSlave(p.Master))
		if got := bytes.Join(append(reads(p.Slave), reads(p.Master)...), nil); string(got) != "one\ntwo\none\r\ntwo\r\n" {
			t.Errorf("the input and its echo are %q", got)
		}
		p.close()
	}
}

func TestUnreadStatusIsSeenAndLeft(t *testing.T) {
	p := openPair(func(*unix.Termios) {})
	defer p.close()
	check(unix.IoctlSetPointerInt(p.Master, unix.TIOCPKT, 1))
	check(unix.IoctlSetInt(p.Slave, unix.TCFLSH, unix.TCOFLUSH))
	q, err := p.Peek(unshielded)
	if _, hidden := offsets(); hidden != nil && !errors.Is(err, ErrUnsettled) || hidden == nil && (err != nil || q.Status != unix.TIOCPKT_FLUSHWRITE) {
		t.Fatalf("got %+v, %v", q, err)
	}
	if got := reads(p.Master); !reflect.DeepEqual(got, [][]byte{{unix.TIOCPKT_FLUSHWRITE}}) {
		t.Errorf("the master read %q", got)
	}
	must(unix.Write(p.Slave, []byte("x")))
	if q := must(p.Peek(unshielded)); string(q.Output) != "x" {
		t.Errorf("saw %q", q.Output)
	}
	if got := reads(p.Master); !reflect.DeepEqual(got, [][]byte{{0, 'x'}}) {
		t.Errorf("the master read %q", got)
	}
}

func BenchmarkPeek(b *testing.B) {
	for name, size := range map[string]int{"empty": 0, "line": 80, "full": 1 << 20} {
		b.Run(name, func(b *testing.B) {
			p := openPair(func(*unix.Termios) {})
			defer p.close()
			for left := size; left > 0 && !p.blocked(); left -= 80 {
				must(unix.Write(p.Slave, bytes.Repeat([]byte("x"), 80)))
			}
			must(p.Peek(unshielded))
			for b.Loop() {
				must(p.Peek(unshielded))
			}
		})
	}
}
