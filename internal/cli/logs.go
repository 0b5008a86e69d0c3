package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
)

func (a *app) logs() *cobra.Command {
	var follow bool
	cmd := &cobra.Command{
		Use: "logs NAME", Short: "Print an actor's output, across moves", Args: arguments(1, 1), ValidArgsFunction: completeActor,
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			return a.records(ctx, follow, "stream", "data", func(emit emitter) error { return c.Logs(ctx, args[0], follow, emit) },
				func(r *v1.Record) (err error) {
					if r.Stream == "stdout" {
						_, err = a.stdout.Write(r.Data)
					} else {
						_, err = a.stderr.Write(r.Data)
					}
					return err
				})
		}),
	}
	// Following shows output as it is written. It is off so that the command ends. Turn it on
	// to watch.
	cmd.Flags().BoolVarP(&follow, "follow", "f", false, "keep printing until the actor ends")
	return cmd
}

type emitter = func(*v1.Record) error

// records reports what read emits. As JSON that is a list, or while following,
// one object a line; kindKey and dataKey name a record's stream and data.
func (a *app) records(ctx context.Context, follow bool, kindKey, dataKey string, read func(emitter) error, emit emitter) error {
	list := []map[string]string{}
	text := wholeCharacters{emit: func(r *v1.Record) error {
		object := map[string]string{"name": r.Name, "time": r.Time.AsTime().Format(time.RFC3339Nano), kindKey: r.Stream, dataKey: string(r.Data)}
		if follow {
			return json.NewEncoder(a.stdout).Encode(object)
		}
		list = append(list, object)
		return nil
	}}
	if a.format == asJSON {
		emit = text.take
	}
	err := cmp.Or(read(emit), text.flush())
	switch {
	case follow && ctx.Err() != nil:
		return nil // An interrupt is how following ends.
	case err == nil && !follow && a.format == asJSON:
		return a.report(list, nil)
	}
	return err
}

// wholeCharacters passes on records so that none ends inside a character which the next of its stream completes.
type wholeCharacters struct {
	emit  emitter
	begun []*v1.Record // for each stream, at most one
}

func (w *wholeCharacters) take(r *v1.Record) error {
	if r.Stream != "stdout" && r.Stream != "stderr" {
		return w.emit(r)
	}
	data := r.Data
	if i := slices.IndexFunc(w.begun, func(b *v1.Record) bool { return b.Stream == r.Stream }); i >= 0 {
		data = slices.Concat(w.begun[i].Data, data)
		w.begun = slices.Delete(w.begun, i, i+1)
	}
	part := func(data []byte) *v1.Record {
		return &v1.Record{Name: r.Name, Time: r.Time, Stream: r.Stream, Data: data}
	}
	for end := max(0, len(data)-utf8.UTFMax+1); end < len(data); end++ {
		if !utf8.FullRune(data[end:]) {
			data, w.begun = data[:end], append(w.begun, part(slices.Clone(data[end:])))
		}
	}
	if len(data) == 0 {
		return nil
	}
	return w.emit(part(data))
}

// flush passes on the characters that were never completed.
func (w *wholeCharacters) flush() (err error) {
	for _, r := range w.begun {
		err = cmp.Or(err, w.emit(r))
	}
	return err
}
