package clustertest

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

func TestEachGenerationKeepsItsCommand(t *testing.T) {
	t.Parallel()
	for _, keys := range [][]keyring.Key{nil, clusterKeys} {
		c := newClusterWith(t, keys, 1, 1)
		id := must(c.Run(c.ctx, specOf("a", "secret-0"), "", nil))(t).Id
		var generations []uint64
		for i := range 3 {
			generations = append(generations, must(c.Checkpoint(c.ctx, "a", fmt.Sprint("l", i)))(t))
			must(c.Restart(c.ctx, "a", fmt.Sprint("secret-", i+1)))(t)
			must(c.Suspend(c.ctx, "a"))(t)
			refused(t, errOf(c.Restart(c.ctx, "a", "missing")), connect.CodeInvalidArgument, "as it was")
			must(c.Resume(c.ctx, "a"))(t)
		}
		head, _, err := c.store.Get(c.ctx, format.HeadPrefix+id)
		check(t, err)
		equal(t, bytes.Contains(head, []byte("secret-")), keys == nil)
		commandOfFork := func(name string, generation uint64) string {
			return must(c.ForkWith(c.ctx, &v1.ForkRequest{Name: "a", NewName: name, Generation: generation}))(t).Spec.Args[0]
		}
		for _, i := range []int{1, 0, 2} {
			want := fmt.Sprint("secret-", i)
			equal(t, commandOfFork(fmt.Sprint("fork", i), generations[i]), want)
			var file bytes.Buffer
			must(c.Export(c.ctx, "a", generations[i], &file, func() error { file.Reset(); return nil }))(t)
			imported := must(c.Import(c.ctx, fmt.Sprint("import", i), func(w io.Writer) error { return errOf(w.Write(file.Bytes())) }))(t)
			equal(t, imported.Spec.Args[0], want)
			equal(t, must(c.Rollback(c.ctx, "a", generations[i]))(t).Spec.Args[0], "secret-3")
			must(c.Suspend(c.ctx, "a"))(t)
			refused(t, errOf(c.Restart(c.ctx, "a", "missing")), connect.CodeInvalidArgument, "as it was")
			equal(t, commandOfFork(fmt.Sprint("later", i), 0), want)
		}
		must(c.Restart(c.ctx, "a"))(t)
		equal(t, commandOfFork("restarted", 0), "secret-3")
	}
}

func TestAnUndoneRestartLeavesEachGenerationItsCommand(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, nil, 1, 1)
	c.run("a", "")
	first := must(c.Checkpoint(c.ctx, "a", "first"))(t)
	must(c.Restart(c.ctx, "a", "second"))(t)
	table := c.nodes["w1"].host.repo.Heads
	h := must(table.Get(c.ctx, must(c.Suspend(c.ctx, "a"))(t).Id))(t)
	c.kill("c1")
	h.RollbackID = 1
	tried := must(table.Restart(c.ctx, h, spec.Restart{Args: []string{"agent"}}))(t)
	undone := must(table.UndoRestart(c.ctx, tried))(t)
	for generation, want := range map[uint64]string{first: "agent", h.Generation: "second", tried.Generation: "second", undone.Generation: "second"} {
		equal(t, undone.CommandOf(generation)[0], want)
	}
}

func TestAHeadHoldsOnlySoManyCommands(t *testing.T) {
	t.Parallel()
	c := newClusterWith(t, nil, 1, 1)
	c.run("a", "")
	restart := func(i int) error {
		must(c.Checkpoint(c.ctx, "a", fmt.Sprint("l", i)))(t)
		return errOf(c.Restart(c.ctx, "a", fmt.Sprint(i), strings.Repeat("x", spec.MaxCommand-100)))
	}
	for i := range 10 {
		check(t, restart(i))
	}
	refused(t, restart(10), connect.CodeFailedPrecondition, "no room")
	must(c.nodes["w1"].host.repo.Heads.Update(c.ctx, must(c.Suspend(c.ctx, "a"))(t).Id, func(h *heads.Head, _ bool) error {
		h.Kept = h.Kept[len(h.Kept)-1:]
		return nil
	}))(t)
	must(c.Resume(c.ctx, "a"))(t)
	check(t, restart(10))
}

func TestAnUndoneRestartKeepsTheDateOfItsCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	c.run("a", "")
	id := must(c.Suspend(c.ctx, "a"))(t).Id
	latest := func() heads.Kept { return must(c.nodes["w1"].host.repo.Heads.Get(c.ctx, id))(t).Latest() }
	before := latest()
	refused(t, errOf(c.Restart(c.ctx, "a", "missing")), connect.CodeInvalidArgument, "as it was")
	if after := latest(); after.Generation == before.Generation || !after.CutAt.Equal(before.CutAt) {
		t.Errorf("%+v has become %+v", before, after)
	}
}
