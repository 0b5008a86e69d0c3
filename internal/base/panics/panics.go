// Package panics keeps a fault in the work for one caller from ending the process that serves all.
package panics

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrCaught is in the errors that stand for a panic. They say no more, since its value may be another tenant's.
var ErrCaught = errors.New("an internal error, which the node's log describes")

// Report logs a value that has just been recovered, with its stack, and returns the error for the caller.
func Report(value any) error {
	slog.Error("a panic was caught", "value", fmt.Sprint(value), "stack", string(debug.Stack()))
	return ErrCaught
}

// Catch returns f's error, or [ErrCaught] if f panics. F must release its locks in deferred calls.
func Catch(f func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = Report(value)
		}
	}()
	return f()
}
