package record

import (
	"context"
	"regexp"
	"slices"
	"strconv"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/test/check/history"
)

var (
	// told finds the words of witness/tells.c: the actor's number, the epoch, the generation, and any channel that has failed.
	told = regexp.MustCompile(`told\.(\d+)\.(\d+)\.(\d+)\.test(?: (\S+))?`)
	// restored finds the generation and the epoch in the event of a restore.
	restored = regexp.MustCompile(`restored generation (\d+) on \S+, epoch (\d+)`)
)

func number(digits []byte) uint64 {
	n, _ := strconv.ParseUint(string(digits), 10, 64) // The patterns have only digits.
	return n
}

// Hear notes the words in what has come on a channel.
func (r *Recorder) Hear(channel history.Channel, text []byte) {
	for _, m := range told.FindAllSubmatch(text, -1) {
		w := history.Word{Channel: channel, Epoch: number(m[2]), Generation: number(m[3]), Failed: m[4] != nil}
		if w.Failed {
			w.Channel = history.Channel(m[4])
		}
		r.note(0, func(history.Span) { r.actor(int(number(m[1]))).hear(w) })
	}
}

// hear notes a word that is new, and has the head read at once. Precondition: r.mu is held.
func (a *actor) hear(w history.Word) {
	if slices.ContainsFunc(a.Words, func(old history.Word) bool { old.At = 0; return old == w }) {
		return
	}
	w.At = a.r.Now()
	a.Words = append(a.Words, w)
	select {
	case a.heard <- struct{}{}:
	default:
	}
}

// readHeadAfterWords returns when ctx ends.
func (a *actor) readHeadAfterWords(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.heard:
			a.readHead(ctx)
		}
	}
}

// listeners returns the loops that wait for a bursty actor's words through the API. A call that fails has heard nothing.
func (a *actor) listeners() []func(context.Context) {
	r, files := a.r, a.r.api.Files(a.name)
	files.Durable = false
	command := func(args ...string) func(context.Context) {
		return func(ctx context.Context) {
			_, _ = r.api.RunCommand(ctx, &v1.StartCommandRequest{Name: a.name, Args: args}, func(e *v1.CommandEvent) { r.Hear(history.ByCommand, e.GetStdout()) })
		}
	}
	return loops(
		r.every(time.Second, command("tail", "-n1", "-F", "all-told")),
		r.every(time.Second, command("cat", "told")),
		r.every(300*time.Millisecond, func(ctx context.Context) {
			data, _ := files.Read(ctx, "told")
			r.Hear(history.ByFile, data)
		}),
		r.every(time.Second, func(ctx context.Context) {
			_ = r.api.Logs(ctx, a.name, true, func(record *v1.Record) error { r.Hear(history.ByLog, record.Data); return nil })
		}),
		r.every(time.Second, func(ctx context.Context) { _ = r.api.Events(ctx, a.name, true, a.hearEvent) }),
	)
}

func (a *actor) hearEvent(event *v1.Record) error {
	if m := restored.FindSubmatch(event.Data); m != nil {
		a.r.note(0, func(history.Span) {
			a.hear(history.Word{Channel: history.ByEvent, Epoch: number(m[2]), Generation: number(m[1])})
		})
	}
	return nil
}
