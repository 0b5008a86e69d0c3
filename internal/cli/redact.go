//go:build linux

package cli

import (
	"log/slog"
	"regexp"
)

// unrunnable matches the part of an error that quotes a tenant's command line, which may be all of it, secrets included.
var unrunnable = regexp.MustCompile(`cannot run "(?:[^"\\]|\\.)*"?`)

// withoutPrograms keeps that out of a node's log. The tenant needs it in the error, which passes between nodes as text.
func withoutPrograms(_ []string, a slog.Attr) slog.Attr {
	if kind := a.Value.Kind(); kind == slog.KindString || kind == slog.KindAny {
		if text := a.Value.String(); unrunnable.MatchString(text) {
			a.Value = slog.StringValue(unrunnable.ReplaceAllString(text, "cannot run the program"))
		}
	}
	return a
}
