package main

import (
	"io"
	"net/http"
)

// cost times an actor's connections where they are, with no move.
func (t *trial) cost() (string, error) {
	const name = "cost"
	t.server.mux.HandleFunc("/ping", func(http.ResponseWriter, *http.Request) {})
	t.server.mux.HandleFunc("/bulk", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.Copy(w, t.content()) // The actor tells of a failure.
	})
	defer t.remove(name)
	if err := t.start(name, "python/bin/python", "cost.py"); err != nil {
		return "", err
	}
	return t.awaitSuccess(name)
}
