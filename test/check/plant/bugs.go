package plant

import (
	"slices"

	"github.com/stet-run/stet/test/check/history"
	"github.com/stet-run/stet/test/check/judge"
)

func times(n int, stories ...string) []string { return slices.Repeat(stories, n) }

var (
	hideLosses     = Edit{"internal/control/service/loss.go", "if b.covers(l) {", "if false {"}
	trustSlowCalls = Edit{"internal/control/service/loss.go", "|| !counts(l)", "|| true"}
)

// Bugs has one or more for each promise.
var Bugs = []Bug{
	{"ack-before-commit", judge.Durable, history.Plain, times(1, "death-after-ack"), []Edit{{
		"internal/node/actor/requests.go", "case outcome := <-reply:",
		"default: defer in.ask(label); return in.Status().Generation + 1, nil\ncase outcome := <-reply:",
	}}},
	{"ack-before-sync", judge.Durable, history.Plain, times(4, "store-restart"), []Edit{
		{"internal/store/groups/stamp.go", "pebble.Sync", "pebble.NoSync"},
		{"internal/store/groups/stamp.go", "s.Store(next)", "s.Store(1)"}, // Otherwise its peers refuse its disk.
		{"internal/store/groups/stamp.go", "last := s.Load()", "var last uint64"},
	}},
	{"restore-older", judge.Durable, history.Plain, times(2, "death-after-ack"), []Edit{{
		"internal/snapshot/heads/lifecycle.go", "epoch = h.Epoch",
		"epoch = h.Epoch; if n := len(h.Kept); n > 1 { h.Kept = h.Kept[:n-1]; h.Generation = h.Latest().Generation }",
	}}},
	{"files-after-memory", judge.Whole, history.Plain, times(2, "death"), []Edit{
		{"internal/node/actor/cut.go", "c.files, err = in.volume.CutContext(limited)", ""},
		{"internal/node/actor/cut.go", "k.unslow()); err == nil {\n\t\treturn nil", "k.unslow()); err == nil { time.Sleep(20 * time.Millisecond); k.cut.files, err = k.saver.volume.Cut(); return err"},
	}},
	{"no-epoch-test", judge.OneCommitter, history.Plain, times(1, "pause", "partition"), []Edit{
		{"internal/snapshot/writer.go", "!w.owns(*h) || h.NextGeneration() != mine.Generation", "!h.Owned()"},
		{"internal/snapshot/heads/lifecycle.go", "!h.HeldBy(Owner{Node: to.Node, Lease: h.Owner.Lease}, epoch)", "false"},
	}},
	{"long-pause", judge.ShortPauses, history.Plain, times(2, "suspend"), []Edit{{
		"internal/node/actor/cut.go", "limit time.Duration) (err error) {", "limit time.Duration) (err error) { time.Sleep(150 * time.Millisecond)",
	}}},
	{"slow-failover", judge.Back, history.Plain, times(1, "death"), []Edit{
		{"internal/control/lease/lease.go", "wait = TTL + TTL/100", "wait = 13 * TTL"},
		{"internal/control/lease/poll.go", "until < l.ends", "false"},
	}},
	{"wrong-origin", judge.Back, history.Plain, times(1, "death"), []Edit{{
		"internal/node/worker/overview.go", "RestoredFrom: s.RestoredFrom", "RestoredFrom: s.Generation",
	}}},
	{"no-fence", judge.Fenced, history.Plain, times(1, "only-outside"), []Edit{{
		"internal/node/worker/lease.go", "w.host.Extend(t.lease, deadline)", "w.host.Extend(t.lease, deadline+time.Hour)",
	}}},
	{"stream-outlives-lost-lines", judge.Fenced, history.Streaming, times(4, "death"), []Edit{
		{"internal/base/tunnel/verdict.go", "s.Passed < c.Kept, s.Passed > c.Written:", "s.Passed < c.Kept:"},
		{"internal/node/relay/socket.go", "Discard(offset uint64) error {", "Discard(offset uint64) error { offset = min(offset, s.received())"},
	}},
	{"early-drain", judge.Lossless, history.Plain, times(3, "death-after-drain"), []Edit{{
		"internal/control/service/drain.go", "empty && (v.Empty || late && v.Vacated)", "empty",
	}}},
	{"runs-after-last-cut", judge.Lossless, history.Plain, times(2, "death-after-drain"), []Edit{
		{"internal/node/actor/cut.go", "Hold: from.last != nil,", ""},
		{"internal/node/actor/cut.go", "k.last.quiet()", ""},
		{"internal/node/actor/handover.go", "in.tree.CheckHeld()", "nil"},
		{"internal/node/actor/checkpoint.go", "in.captured = c", "in.captured = c; if from.last != nil { time.Sleep(200 * time.Millisecond) }"},
	}},
	{"lease-needs-controllers", judge.Unharmed, history.Plain, times(1, "controller-outage"), []Edit{
		{"internal/control/lease/lease.go", "fallback = 1500 * time.Millisecond", "fallback = time.Hour"},
		{"internal/control/lease/vote.go", "term * 2 / 5", "time.Hour"},
	}},
	{"hasty-failover", judge.Unharmed, history.Plain, times(8, "blip"), []Edit{
		{"internal/control/lease/lease.go", "wait = TTL + TTL/100", "wait = 1200 * time.Millisecond"},
		{"internal/control/lease/lease.go", "silence = 2 * time.Second", "silence = wait"},
	}},
	{"forgetful-voters", judge.Fenced, history.Plain, times(4, "voters-forget"), []Edit{{
		"internal/control/lease/beat.go", "s.met > h.proved", "false",
	}}},
	{"stale-standby", judge.Durable, history.Plain, times(4, "false-alarm"), []Edit{
		{"internal/node/life/step.go", "p.From.Generation == from.Generation && p.From.Manifest == from.Manifest", "true"},
		{"internal/node/life/start.go", "len(l.queue) == 0 && (named(l.order)", "o.Cut.Generation != 0 && len(l.queue) == 0 && (named(l.order)"},
		{"internal/node/life/start.go", "r.Rehearsal && l.order == nil", "r.Rehearsal && l.order == nil && plan.Why == Move"}, // As between machines.
	}},
	{"swap-without-pack", judge.Durable, history.Plain, times(1, "calm"), []Edit{{
		"internal/snapshot/writer.go", "cur, with, audited := w.head, u.deferred, w.audited",
		`cur, with, audited := w.head, u.deferred, w.audited; if u.Generation%50 == 9 && with.PackKey != "" { with.PackKey += "0" }`,
	}}},
	{"checkpoint-hides-loss", judge.Durable, history.Plain, times(8, "death-in-call"), []Edit{hideLosses, trustSlowCalls}},
	{"move-hides-loss", judge.Lossless, history.Plain, times(8, "death-in-call"), []Edit{hideLosses, trustSlowCalls}},
	{"slow-call-hides-loss", judge.Lossless, history.Plain, times(5, "death-in-slow-call"), []Edit{trustSlowCalls}},
	{"drain-hides-loss", judge.Lossless, history.Plain, times(6, "death-in-drain"), []Edit{trustSlowCalls, {
		"internal/control/service/drain_losses.go", "resided && l.Epoch >= epoch", "resided && epoch == 0",
	}}},
	{"failed-move-ends-source", judge.Lossless, history.Plain, times(6, "target-fails"), []Edit{{
		"internal/node/life/handover.go", "h.thaw(func() { h.finish(err) })", "h.fail(err)",
	}}},
	{"old-instance-stays", judge.Back, history.Plain, times(1, "partition"), []Edit{{
		"internal/node/life/life.go", "if l.cause != nil {\n\t\treturn", "if l.cause != nil || l.state == Fenced {\n\t\tl.retryAt = l.node.now + time.Hour\n\t\treturn",
	}}},
	{"history-stays", judge.Back, history.Plain, times(1, "stores-fill-up"), []Edit{{
		"internal/snapshot/collect.go", "c.repo.store.Room(ctx) >= blob.Short", "false",
	}}},
	{"forks-share-nothing", judge.Restorable, history.Cramped, times(2, "calm"), []Edit{{
		"internal/engine/memory/family.go", "b.waste += apart; b.estate == nil", "b.waste, b.estate = b.waste+apart, nil; true",
	}}},
	{"image-removed-in-use", judge.Restorable, history.Imaged, times(1, "calm"), []Edit{{
		"internal/control/service/images.go", `users[e.Build]; user != ""`, "users[e.Build]; false",
	}}},
	{"shortage-ends-oldest", judge.Isolated, history.Plain, times(2, "neighbour-fills-disk"), []Edit{{
		"internal/node/actor/disk.go", "func(reason string) {", "func(reason string) { for _, other := range in.host.instances { if other.parts != in { other.cancel(context.DeadlineExceeded); break } };",
	}}},
	{"stale-reads", judge.Linearizable, history.Plain, times(8, "store-split"), []Edit{{
		"internal/store/groups/host.go", "r.barrier(ctx)", "ctx.Err()",
	}}},
	{"listing-skips-group", judge.Listed, history.Plain, times(1, "calm"), []Edit{{
		"internal/store/data/objects.go", "catalog.Merge(pages, left)", "catalog.Merge(pages[1:], left)",
	}}},

	{"ack-of-abandoned", judge.Durable, history.Plain, times(8, "death-in-call"), []Edit{{
		"internal/control/service/checkpoint.go", "err == nil && h.Abandoned", "false",
	}}},
	{"short-patch", judge.Whole, history.Large, times(1, "calm", "death"), []Edit{
		{"internal/snapshot/prints.go", "mask |= 1 << i", "mask |= 1 << i & 0x7fff"},
		{"internal/snapshot/format/patch.go", "return uint32(xxh3.Hash(base))", "return true || uint32(xxh3.Hash(base))"}, // Otherwise the restore fails.
	}},
	{"load-hides-writes", judge.Whole, history.Large, times(3, "calm"), []Edit{
		{"internal/engine/memory/lazy.go", "r.is == isPresent ||", "r.is&isPresent != 0 ||"},
		// Many processors load it before it has run.
		{"internal/engine/memory/loader.go", "_ = s.need(rest, everywhere)", "time.Sleep(200 * time.Millisecond); _ = s.need(rest, everywhere)"},
	}},
	{"reply-before-commit", judge.Answered, history.DurableReplies, times(2, "death"), []Edit{{
		"internal/node/relay/gate.go", "result <- d.actor.SaveMoment(waiting, moment)", "go d.actor.SaveMoment(ctx, moment+1)\nresult <- nil",
	}}},
	{"reply-rides-older-cut", judge.Answered, history.DurableReplies, times(2, "death"), []Edit{{
		"internal/node/actor/durable.go", "if m < h.saved {", "if m <= h.saved && h.saved > 0 {",
	}}},
	{"socket-before-commit", judge.SelfSaved, history.SelfSaving, times(1, "calm", "death"), []Edit{{
		"internal/node/actor/socket.go", "generation, err := in.Checkpoint(r.Context(), label)",
		"generation, err := in.Status().Generation+1, error(nil)\ngo in.Checkpoint(in.ctx, label)",
	}}},
	{"sleep-unsaved", judge.Sleeps, history.Sleeper, times(2, "calm"), []Edit{{
		"internal/node/life/handover.go", "if !h.open {",
		"if h.order.IfIdle { h.ended = func() { h.release(h.finish) }; h.interrupt(ErrKilled); return }\nif !h.open {",
	}}},
	{"wake-drops-request", judge.Sleeps, history.Sleeper, times(2, "calm"), []Edit{{
		"internal/control/gateway/proxy.go", "r.wake()", "if r.wake(); true { return refusal{http.StatusServiceUnavailable, \"asleep\"} }",
	}}},
	{"ids-ignored", judge.Once, history.Branching, times(1, "calm"), []Edit{{
		"internal/control/request/once.go", `if req.GetRequestId() == "" {`, "if true {",
	}}},
	{"ids-die-with-leader", judge.Once, history.Branching, times(2, "calm", "controller-restart"), []Edit{{
		"internal/control/request/once.go", "dropped = append(dropped, l.Put(e)...)", "_ = e",
	}}},
	{"rollback-to-latest", judge.Branches, history.Branching, times(1, "calm"), []Edit{{
		"internal/snapshot/heads/rollback.go", "h.restorable(generation)", "h.restorable(0)",
	}}},
	{"fork-without-cut", judge.Branches, history.Branching, times(2, "calm"), []Edit{{
		"internal/control/service/fork.go", `saved, err := svc.checkpoints.checkpointSince(ctx, id, "", since)`, "saved, err := &v1.CheckpointResponse{}, error(nil)",
	}}},
	{"gateway-resends", judge.Delivered, history.DurableReplies, times(1, "calm"), []Edit{{
		"internal/control/gateway/web.go", "return x.reply, nil",
		"if x.reply.Header.Get(\"Upgrade\") == \"\" && x.r.ContentLength == 0 && rand.N(20) == 0 { x.drop(); return x.RoundTrip(r) }\nreturn x.reply, nil",
	}, {
		"internal/control/gateway/web.go", "import (", "import (\n\"math/rand/v2\"",
	}}},
	{"output-repeats", judge.Output, history.Tenant, times(3, "death"), []Edit{{
		"internal/node/command/read.go", "if at.Len < had.Len {", "if false {",
	}}},
	{"age-is-zero", judge.Fresh, history.Resting, times(4, "death-at-rest"), []Edit{{
		"internal/node/worker/overview.go", "time.Since(s.CutAt)", "0*time.Since(s.CutAt)",
	}}},
	{"rest-hides-writes", judge.Fresh, history.Resting, times(2, "death-at-rest"), []Edit{{
		"internal/node/actor/rest.go", "!in.tree.Unchanged() || ", "",
	}}},
	{"move-resets-connections", judge.Connected, history.Streaming, times(1, "calm"), []Edit{{
		"internal/node/worker/steps.go", "r.Carry(r.connections.Depart())", "r.connections.Depart()",
	}}},
	{"drain-leaves-connections", judge.Connected, history.Streaming, times(3, "drain-of-streams"), []Edit{{
		"internal/control/placement/forwarded.go", "slices.Clone(n.forwarded)", "slices.Clone(n.forwarded[:0])",
	}}},
	{"labels-expire", judge.Durable, history.Plain, times(8, "calm"), []Edit{{
		"internal/snapshot/heads/head.go", `recent || k.Name != "" ||`, "recent ||",
	}}},
	{"log-starts-afresh", judge.Logged, history.Plain, times(1, "death"), []Edit{{
		"internal/snapshot/outlog/log.go", "Load(ctx context.Context, saved page.Space) error {\n\tpresent := saved.Present()",
		"Load(ctx context.Context, saved page.Space) error {\n\tpresent := saved.Present()[:0]",
	}}},
	{"inspect-hides-loss", judge.Shown, history.Plain, times(2, "death"), []Edit{{
		"internal/control/wire/loss.go", "if l.Requested() {", "if true {",
	}}},
	{"adoption-skips-upload", judge.Back, history.Hot, times(2, "hot-owner-fails"), []Edit{{
		"internal/snapshot/takeover.go", "maps.Copy(emptied, lost)", "maps.DeleteFunc(emptied, func(key string, _ bool) bool { return key[len(key)-1]%2 == 0 && !lost[key] })",
	}}},
	{"provisional-shown-as-saved", judge.Fresh, history.Hot, times(4, "hot-both-fail"), []Edit{{
		"internal/node/actor/parts.go", "follower.Bytes", "follower.Bytes; if follower.At.After(s.CutAt) { s.CutAt = follower.At }",
	}}},
	{"restart-forgets-spool", judge.Whole, history.Hot, times(3, "hot-owner-restarts"), []Edit{{
		"internal/snapshot/resume.go", "if err == nil && note.Ref == (format.Ref{}) ||", "if true ||",
	}}},
	{"list-shows-all", judge.Private, history.Tenant, times(1, "calm"), []Edit{{
		"internal/control/service/describe.go", "PageToken, !caller.IsTenant(ctx)", "PageToken, true",
	}}},
}
