package index

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/stet-run/stet/internal/base/chans"
)

// ErrOutdated ends a controller whose directory has been put back to an earlier state, or most of whose peers' have. Its next start joins as a new member.
var ErrOutdated = errors.New("this controller's directory does not fit the others', as after a backup was put back or 'stet node rm': unless it was removed, start it again, and it joins them anew")

// An outdatedWatch learns from etcd's log that this member has forgotten what it had acknowledged, or has been replaced.
// Etcd has no other way to tell: it panics at the first, and stops at the second.
type outdatedWatch struct {
	// found is signalled at either, and stuck once Raft has been stopped for good.
	found, stuck chan struct{}
}

func newOutdatedWatch() outdatedWatch {
	return outdatedWatch{make(chan struct{}, 1), make(chan struct{}, 1)}
}

func isForgetful(e zapcore.Entry) bool { return strings.HasPrefix(e.Message, "tocommit(") }

func (w outdatedWatch) options() []zap.Option {
	silent := zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), zap.WarnLevel)
	watching := zapcore.RegisterHooks(silent, func(e zapcore.Entry) error {
		if isForgetful(e) || e.Message == "data-dir used by this member must be removed" {
			chans.Signal(w.found)
		}
		return nil
	})
	return []zap.Option{zap.WrapCore(func(c zapcore.Core) zapcore.Core { return zapcore.NewTee(c, watching) }), zap.WithPanicHook(w)}
}

// OnWrite stops Raft for good in place of that panic.
func (w outdatedWatch) OnWrite(e *zapcore.CheckedEntry, _ []zapcore.Field) {
	if isForgetful(e.Entry) {
		chans.Signal(w.stuck)
		select {}
	}
	panic(e.Message)
}

// superseded reports whether another controller lists this one as a founder that has never started. If it has been part of a quorum,
// they have founded a new index since. That has the same IDs, so Raft would take this log for one of its own.
func (db *DB) superseded(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	answers := make(chan bool, len(db.config.Peers))
	for name, address := range db.config.Peers {
		go func() { answers <- name != db.config.Name && db.awaitedBy(ctx, address) }()
	}
	for range db.config.Peers {
		if <-answers {
			return true
		}
	}
	return false
}

// awaitedBy reports whether the etcd at a peer address has seen most members start, and not this one.
func (db *DB) awaitedBy(ctx context.Context, address string) bool {
	var members []membership.Member
	if db.askPeer(ctx, "https://"+address+"/members", &members) != nil {
		return false
	}
	all := len(members)
	awaited := slices.DeleteFunc(members, func(m membership.Member) bool { return len(m.ClientURLs) > 0 })
	return 2*len(awaited) < all && slices.ContainsFunc(awaited, func(m membership.Member) bool { return m.Name == db.config.Name })
}
