package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"

	"golang.org/x/term"
)

// A format is the value of --output.
type format string

const (
	text   format = "text"
	asJSON format = "json"
)

func (f *format) Set(s string) error {
	if *f = format(s); *f != text && *f != asJSON {
		return errors.New("use text or json")
	}
	return nil
}

func (f *format) String() string { return string(*f) }
func (f *format) Type() string   { return "format" }

// report prints value as JSON, or else whatever write writes, with its
// tab-separated cells lined up.
func (a *app) report(value any, write func(w io.Writer)) error {
	a.Done()
	if a.format == asJSON {
		encoder := json.NewEncoder(a.stdout)
		encoder.SetEscapeHTML(false)
		encoder.SetIndent("", "  ")
		return encoder.Encode(value)
	}
	w := tabwriter.NewWriter(a.stdout, 0, 0, 3, ' ', 0)
	write(w)
	return w.Flush()
}

// say reports value, in text as one line.
func (a *app) say(value any, format string, args ...any) error {
	return a.report(value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) })
}

// row writes one line of a table.
func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = strings.ReplaceAll(printable(fmt.Sprint(cell)), "\n", "; ")
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// printable keeps text that an actor chose, such as a path in an error, from
// steering the terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if r != '\n' && unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, s)
}

// terminal returns the descriptor of a stream that is a terminal.
func terminal(stream any) (fd int, ok bool) {
	f, ok := stream.(*os.File)
	if !ok {
		return 0, false
	}
	return int(f.Fd()), term.IsTerminal(int(f.Fd()))
}

// A progress shows on a terminal, in one line, what a slow command is doing.
// Goroutines may share it.
type progress struct {
	w io.Writer

	mu    sync.Mutex
	step  string
	began time.Time
	timer *time.Timer // nil while there is nothing to show
	shown bool
}

const (
	progressDelay = 300 * time.Millisecond
	progressEvery = 100 * time.Millisecond
	eraseLine     = "\r\x1b[K"
)

func newProgress(w io.Writer) *progress { return &progress{w: w} }

// Step says what the command does now.
func (p *progress) Step(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.step = fmt.Sprintf(format, args...)
	if p.timer != nil {
		return
	}
	if fd, ok := terminal(p.w); ok {
		p.began, p.timer = time.Now(), time.AfterFunc(progressDelay, func() { p.draw(fd) })
	}
}

func (p *progress) draw(fd int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer == nil {
		return
	}
	width, _, err := term.GetSize(fd)
	if err != nil || width == 0 {
		width = 80
	}
	line := fmt.Sprintf("%.1fs  %s", time.Since(p.began).Seconds(), strings.ReplaceAll(printable(p.step), "\n", " "))
	fmt.Fprintf(p.w, "%s%.*s", eraseLine, width-1, line)
	p.shown = true
	p.timer.Reset(progressEvery)
}

// Warn prints a line that stays, on a terminal or not.
func (p *progress) Warn(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.eraseLocked()
	fmt.Fprintln(p.w, "stet: warning:", printable(fmt.Sprintf(format, args...)))
}

// Line prints a line of a log that stays.
func (p *progress) Line(text string) {
	p.Done()
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.w, printable(text))
}

// Done takes the line away.
func (p *progress) Done() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
	p.eraseLocked()
}

func (p *progress) eraseLocked() {
	if p.shown {
		fmt.Fprint(p.w, eraseLine)
		p.shown = false
	}
}
