package index

import (
	"errors"
	"io"
	"strings"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// ErrOutdated ends a controller whose directory has been put back to an earlier state. Its next start joins as a new member.
var ErrOutdated = errors.New("this controller's directory is older than the others remember it: start it again, and it joins them anew")

// An outdatedWatch learns from etcd's log that this member has forgotten what it had acknowledged, or has been replaced.
// Etcd has no other way to tell: it panics at the first, and stops at the second.
type outdatedWatch struct{ found chan struct{} }

func newOutdatedWatch() outdatedWatch { return outdatedWatch{make(chan struct{}, 1)} }

func isForgetful(e zapcore.Entry) bool { return strings.HasPrefix(e.Message, "tocommit(") }

func (w outdatedWatch) options() []zap.Option {
	silent := zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), zap.WarnLevel)
	watching := zapcore.RegisterHooks(silent, func(e zapcore.Entry) error {
		if isForgetful(e) || e.Message == "data-dir used by this member must be removed" {
			select {
			case w.found <- struct{}{}:
			default:
			}
		}
		return nil
	})
	return []zap.Option{zap.WrapCore(func(c zapcore.Core) zapcore.Core { return zapcore.NewTee(c, watching) }), zap.WithPanicHook(w)}
}

// OnWrite stops Raft for good in place of that panic.
func (outdatedWatch) OnWrite(e *zapcore.CheckedEntry, _ []zapcore.Field) {
	if isForgetful(e.Entry) {
		select {}
	}
	panic(e.Message)
}
