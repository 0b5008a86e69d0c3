package plant

import (
	"slices"

	"github.com/stet-run/stet/check/judge"
)

func times(n int, stories ...string) []string { return slices.Repeat(stories, n) }

// Bugs has one or more for each promise.
var Bugs = []Bug{
	{"ack-before-commit", judge.Durable, times(1, "death-after-ack"), []Edit{{
		"internal/actor/checkpoint.go", "case result := <-reply:",
		"case <-time.After(time.Millisecond): return in.Status().Generation + 1, nil\ncase result := <-reply:",
	}}},
	{"ack-before-sync", judge.Durable, times(4, "store-restart"), []Edit{
		{"internal/store/groups/stamp.go", "pebble.Sync", "pebble.NoSync"},
		{"internal/store/groups/stamp.go", "s.Store(last + 1)", "s.Store(1)"}, // Otherwise its peers refuse its disk.
		{"internal/store/groups/stamp.go", "last := s.Load()", "var last uint64"},
	}},
	{"restore-older", judge.Durable, times(2, "death-after-ack"), []Edit{{
		"internal/snapshot/lifecycle.go", "epoch = h.Epoch",
		"epoch = h.Epoch; if n := len(h.Kept); n > 1 { h.Kept = h.Kept[:n-1]; h.Generation = h.Latest().Generation }",
	}}},
	{"files-after-memory", judge.Whole, times(2, "death"), []Edit{
		{"internal/actor/cut.go", "c.files, err = in.cutVolume(ctx)", ""},
		{"internal/actor/cut.go", "return c, nil", "time.Sleep(20 * time.Millisecond); c.files, err = in.cutVolume(ctx); return c, err"},
	}},
	{"no-epoch-test", judge.OneCommitter, times(1, "pause", "partition"), []Edit{
		{"internal/snapshot/writer.go", "h.Epoch != w.epoch || h.Generation+1 != mine.Generation", "false"},
		{"internal/snapshot/writer.go", "!h.heldBy(Owner{Node: to.Node, Lease: h.Owner.Lease}, epoch)", "false"},
	}},
	{"long-pause", judge.ShortPauses, times(2, "suspend"), []Edit{{
		"internal/actor/cut.go", "Stopped: func() (err error) {", "Stopped: func() (err error) { time.Sleep(150 * time.Millisecond)",
	}}},
	{"slow-failover", judge.Back, times(1, "death"), []Edit{{
		"internal/lease/lease.go", "wait = TTL + TTL/100", "wait = 13 * TTL",
	}}},
	{"wrong-origin", judge.Back, times(1, "death"), []Edit{{
		"internal/worker/overview.go", "RestoredFrom: s.RestoredFrom", "RestoredFrom: s.Generation",
	}}},
	{"no-fence", judge.Fenced, times(1, "only-outside"), []Edit{{
		"internal/worker/lease.go", "w.host.Extend(id, deadline)", "w.host.Extend(id, deadline+time.Hour)",
	}}},
	{"early-drain", judge.Lossless, times(3, "death-after-drain"), []Edit{{
		"internal/controller/nodes.go", "empty && v.Empty", "empty",
	}}},
	{"runs-after-last-cut", judge.Lossless, times(2, "death-after-drain"), []Edit{
		{"internal/actor/cut.go", "Hold: handover != nil,", ""},
		{"internal/actor/cut.go", "handover.Quiet()", ""},
		{"internal/actor/checkpoint.go", "captured := time.Now()", "captured := time.Now(); if hold { time.Sleep(200 * time.Millisecond) }"},
	}},
	{"lease-needs-controllers", judge.Unharmed, times(1, "controller-outage"), []Edit{{
		"internal/lease/lease.go", "fallback = 1500 * time.Millisecond", "fallback = time.Hour",
	}}},
	{"hasty-failover", judge.Unharmed, times(8, "blip"), []Edit{
		{"internal/lease/lease.go", "wait = TTL + TTL/100", "wait = 1200 * time.Millisecond"},
		{"internal/lease/lease.go", "silence = 2 * time.Second", "silence = wait"},
	}},
	{"stale-reads", judge.Linearizable, times(8, "store-split"), []Edit{{
		"internal/store/groups/host.go", "r.barrier(ctx)", "ctx.Err()",
	}}},
}
