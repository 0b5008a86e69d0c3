package build

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/timers"
)

const (
	// maxLog bounds the bytes of commands' output that a log keeps, and maxLine those of a line. Beyond that it keeps the last keptTail lines of each step.
	maxLog, maxLine, keptTail = 2 << 20, 2 << 10, 20
	// lineCost is what a line takes beside its text.
	lineCost = 32
)

// A log is that of a build under way. Readers get only lines that are stored, so their places hold under the next leader. Goroutines may share it.
type log struct {
	mu    sync.Mutex
	lines []*v1.Build_Line
	// stored counts lines, and size their bytes.
	stored, size int
	// tail has the present step's last lines that have not fitted, of skipped in all.
	tail    []string
	skipped int
	// grown is closed when further lines are stored.
	grown chan struct{}
}

func (l *log) addLocked(text string) {
	l.lines = append(l.lines, &v1.Build_Line{Time: timestamppb.Now(), Text: strings.ToValidUTF8(text[:min(len(text), maxLine)], "?")})
	l.size += lineCost + len(text)
}

// all returns all lines, which nobody may change, and their size.
func (l *log) all() ([]*v1.Build_Line, int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lines, l.size
}

// keepStored has store write all lines whenever there are new ones, until ctx ends. A longer log is written less often.
func (l *log) keepStored(ctx context.Context, store func([]*v1.Build_Line) error) {
	const shortest, perByte = 100 * time.Millisecond, time.Microsecond
	for rest := shortest; timers.Sleep(ctx, rest) == nil; {
		lines, size := l.all()
		if shown, _ := l.read(); len(shown) == len(lines) {
			continue
		}
		if rest = shortest + time.Duration(size)*perByte; store(lines) == nil {
			l.mu.Lock()
			if l.stored = len(lines); l.grown != nil {
				close(l.grown)
				l.grown = nil
			}
			l.mu.Unlock()
		}
	}
}

// note adds a line of the build's own.
func (l *log) note(format string, args ...any) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addLocked("# " + fmt.Sprintf(format, args...))
}

// read returns the stored lines, which nobody may change, and what is closed when there are more.
func (l *log) read() ([]*v1.Build_Line, <-chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.grown == nil {
		l.grown = make(chan struct{})
	}
	return l.lines[:l.stored], l.grown
}

func (l *log) print(text string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.size < maxLog {
		l.addLocked(text)
	} else {
		l.tail, l.skipped = append(l.tail[max(0, len(l.tail)+1-keptTail):], text), l.skipped+1
	}
}

// endOutput adds what a step has said last, if that has not fitted.
func (l *log) endOutput() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.size > 2*maxLog {
		l.tail = nil
	}
	if left := l.skipped - len(l.tail); left > 0 {
		l.addLocked(fmt.Sprintf("# the log is full: %d lines are left out", left))
	}
	for _, text := range l.tail {
		l.addLocked(text)
	}
	l.tail, l.skipped = nil, 0
}

// An output splits one stream of a command into lines.
type output struct {
	log  *log
	line []byte
}

func (l *log) output() *output { return &output{log: l} }

func (o *output) Write(p []byte) (int, error) {
	for part := range bytes.Lines(p) {
		text, whole := bytes.CutSuffix(part, []byte("\n"))
		o.line = append(o.line, text...)
		if start := bytes.LastIndexByte(bytes.TrimSuffix(o.line, []byte("\r")), '\r'); start >= 0 { // A meter has written over its line.
			o.line = o.line[start+1:]
		}
		for ; len(o.line) > maxLine; o.line = o.line[maxLine:] {
			o.log.print(string(o.line[:maxLine]))
		}
		if whole {
			o.log.print(string(bytes.TrimSuffix(o.line, []byte("\r"))))
			o.line = o.line[:0]
		}
	}
	return len(p), nil
}

func (o *output) flush() {
	if len(o.line) > 0 {
		_, _ = o.Write([]byte("\n")) // It never fails.
	}
}
