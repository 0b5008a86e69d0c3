package groups

import (
	"context"
	"fmt"
	"log/slog"
)

// A Logger lets Raft and Pebble log through slog. What they call information is detail to us.
type Logger struct{ Log *slog.Logger }

func (l Logger) logf(level slog.Level, format string, v ...any) {
	if ctx := context.Background(); l.Log.Enabled(ctx, level) {
		l.Log.Log(ctx, level, fmt.Sprintf(format, v...))
	}
}

func (l Logger) Debug(...any)                     {}
func (l Logger) Debugf(string, ...any)            {}
func (l Logger) Info(v ...any)                    { l.Infof("%s", fmt.Sprint(v...)) }
func (l Logger) Infof(format string, v ...any)    { l.logf(slog.LevelDebug, format, v...) }
func (l Logger) Warning(v ...any)                 { l.Warningf("%s", fmt.Sprint(v...)) }
func (l Logger) Warningf(format string, v ...any) { l.logf(slog.LevelWarn, format, v...) }
func (l Logger) Error(v ...any)                   { l.Errorf("%s", fmt.Sprint(v...)) }
func (l Logger) Errorf(format string, v ...any)   { l.logf(slog.LevelError, format, v...) }
func (l Logger) Fatal(v ...any)                   { l.Panic(v...) }
func (l Logger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l Logger) Panic(v ...any)                   { l.Panicf("%s", fmt.Sprint(v...)) }

// Panicf ends the process: state is in doubt, and an HTTP server would recover from a plain panic.
func (l Logger) Panicf(format string, v ...any) {
	l.logf(slog.LevelError, format, v...)
	go panic(fmt.Sprintf(format, v...))
	select {}
}
