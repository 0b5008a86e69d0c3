package actor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/base/wallclock"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/fence"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/node/restore"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// The entries of an instance's directory.
const (
	recordFile = "instance.json"
	volumeDir  = "volume"
	sandboxDir = "sandbox"
	runDir     = "run"
)

// The bytes of output and of events that an actor keeps.
const logLimit, eventLimit = 16 << 20, 1 << 20

// A StartError means that an actor's own files or command cannot work, on any node.
type StartError struct{ Err error }

func (e *StartError) Error() string { return e.Err.Error() }

func (e *StartError) Unwrap() error { return e.Err }

// Rebuild makes the instance that plan describes. It has no lease and runs nothing until its first
// [Instance.Thaw], and by then all that can fail in a restore has been done. ctx bounds only the call.
func (h *Host) Rebuild(ctx context.Context, plan life.Plan) (*Instance, error) {
	if err := plan.Head.Locked(); err != nil {
		return nil, err
	}
	in := h.newInstance(record{ID: plan.Head.ID, Epoch: plan.Epoch, RestoredFrom: plan.From.Generation, Manifest: plan.From.Manifest, Spec: plan.Head.Spec, Ring: plan.Head.Ring})
	if err := h.claim(ctx, in); err != nil {
		return nil, err
	}
	context.AfterFunc(in.ctx, h.config.Keys.Hold(in.record.Ring))
	ctx, cancel := in.bound(ctx)
	defer cancel()
	defer h.scheduler.Restoring()()
	if plan.Why == life.Recovery && plan.From.Generation > 0 {
		defer h.scheduler.FailingOver()()
	}
	if err := in.rebuild(ctx, plan); err != nil {
		in.End(err)
		return nil, err
	}
	go in.watchParts()
	return in, nil
}

func (in *Instance) rebuild(ctx context.Context, plan life.Plan) error {
	began, from, b := time.Now(), plan.From, builder{in.parts}
	giveWay := in.host.wave.Hurry()
	defer giveWay()
	if plan.Why == life.Move {
		thawed := in.host.wave.Blackout(in.ID())
		context.AfterFunc(in.ctx, thawed)
		defer in.afterBegin(thawed)
	}
	if err := in.destroy(); err != nil {
		return fmt.Errorf("clear an earlier instance: %w", err)
	}
	warm, helpers := in.host.replicas.Take(in.ID())
	in.warmCopy, in.record.SharesFiles = warm, restore.SharesFiles(plan)
	defer helpers.Dismiss()
	if err := os.MkdirAll(in.dir, 0o700); err != nil {
		return err
	}
	saved, err := in.cached(in.host.replicas.PacksFor(plan.Head)).WithRing(in.record.Ring).Open(ctx, from.Manifest)
	if err != nil {
		return fmt.Errorf("read generation %d: %w", from.Generation, err)
	}
	if plan.Uncommitted {
		in.twin = saved.AwaitCommit()
	}
	in.rebuiltFrom = saved
	in.record.Files = saved.Manifest.Footprint.Files
	in.warmCopy.TopUp(ctx, saved)
	if err := helpers.Await(); err != nil {
		return err
	}
	opened := time.Now()
	how := restore.Choose(plan, restore.ProfileOf(saved, plan.Head.Kept), wallclock.Now())
	if how.Start == restore.FilesOnly {
		return b.browse(ctx, plan, how, saved, helpers)
	}
	if err := b.build(ctx, plan, how, saved, helpers); err != nil {
		return err
	}
	if err := in.listen(); err != nil {
		return fmt.Errorf("listen for the actor's requests: %w", err)
	}
	built := time.Now()
	if how.Start != restore.Processes {
		var cmd engine.Command
		var finishers []command.Spec
		if how.Start == restore.Restart {
			cmd, finishers, err = b.restart(ctx, saved, from, plan.Head.CommandOf(from.Generation))
		} else {
			cmd, err = b.seed(ctx)
		}
		in.begin = func(ctx context.Context, head heads.Head, _ heads.Kept) error {
			return in.launch(ctx, cmd, finishers, head)
		}
		return err
	}
	if how.Repeats {
		in.tree.Repeat()
	}
	in.receiveConnections(plan, how.Connections)
	if err := b.restore(ctx, saved, from, how); err != nil {
		in.blameConnections(plan, err)
		return fmt.Errorf("restore generation %d: %w", from.Generation, err)
	}
	if !in.Rehearsal() && how.ExpectsChurn {
		in.tree.Expect(saved.NewPages)
	}
	if !in.Rehearsal() && how.NeedsFiles() && !in.record.SharesFiles {
		in.climbs = how.Climbs
		b.fetchFiles(saved, began)
	}
	in.trials.restored = saved.State
	took := time.Since(began)
	slog.Info("rebuilt", "actor", in.record.Spec.Name, "epoch", plan.Epoch, "early", !plan.Final, "rehearsal", in.Rehearsal(), "mirrored", in.mirrored,
		"index", round(opened.Sub(began)), "volume", round(in.mountedAt.Sub(opened)), "sandbox", round(in.enteredAt.Sub(in.mountedAt)), "network", round(built.Sub(in.enteredAt)),
		"processes", round(time.Since(built)))
	in.begin = func(_ context.Context, head heads.Head, from heads.Kept) error { return in.resume(head, from, took) }
	return b.inheritCommands(from)
}

// afterBegin has f called once a rebuilt instance has begun to run.
func (in *Instance) afterBegin(f func()) {
	begin := in.begin
	if begin == nil { // Its rebuild has failed.
		return
	}
	in.begin = func(ctx context.Context, head heads.Head, from heads.Kept) error {
		defer f()
		return begin(ctx, head, from)
	}
}

// finishChanges completes or discards the copies and uploads that a restart has cut short. Nothing else may touch the files
// meanwhile, so it waits for as long as that takes. A change that cannot be finished does not keep the actor from starting.
func (in *Instance) finishChanges(ctx context.Context, finishers []command.Spec) error {
	for _, finisher := range finishers {
		err := in.commands.Finish(ctx, finisher)
		if stop := cmp.Or(context.Cause(ctx), in.volume.Err()); stop != nil {
			return stop
		} else if err != nil {
			slog.Warn("cannot finish a copy or an upload that a restart has cut short", "actor", in.record.Spec.Name, "error", err)
		}
	}
	return nil
}

// launch starts the actor's program. After a restart it first finishes what that has cut short.
func (in *Instance) launch(ctx context.Context, cmd engine.Command, finishers []command.Spec, head heads.Head) error {
	if err := in.finishChanges(ctx, finishers); err != nil {
		return err
	}
	var err error
	if cluster := in.host.config.Version; cluster == nil || cluster.Load() < version.InitAlone || !spec.IsNoProgram(cmd.Args) {
		_, err = in.tree.Spawn(ctx, mainSession, cmd)
	}
	if _, ok := errors.AsType[*engine.ExecError](err); ok {
		return builder{in.parts}.blame(ctx, err)
	} else if err != nil {
		return err
	}
	if from := in.record.RestoredFrom; from > 0 {
		note := fmt.Sprintf("restarted with the files of generation %d on %s, epoch %d", from, in.host.config.Node, head.Epoch)
		in.event("start", "%s", note)
		err = in.logs.Append(outlog.System, outlog.Opening(note, head.Latest().Template))
	} else {
		in.event("start", "started on %s, epoch %d", in.host.config.Node, head.Epoch)
	}
	if head.Abandoned && err == nil {
		note := "its last instance ended before it was ever saved, so it has started again from scratch"
		if loss := head.LastLoss(); loss.Files != 0 && loss.Files == in.record.RestoredFrom {
			note = "its last instance ended before its processes were ever saved, so it has started again on its files"
		} else if in.record.RestoredFrom > 0 {
			note = "its last instance ended before it was saved, so it has gone back to its restart" + loss.DescribeFiles()
		}
		in.event("loss", "%s", note)
		err = in.logs.Append(outlog.System, fmt.Appendf(nil, "%s, epoch %d\n", note, head.Epoch))
	}
	return err
}

// resume lets the restored processes run. Their rebuild has taken so long.
func (in *Instance) resume(head heads.Head, from heads.Kept, took time.Duration) error {
	note := fmt.Sprintf("restored generation %d on %s, epoch %d", from.Generation, in.host.config.Node, head.Epoch)
	in.event("restore", "%s, in %v, from a cut %v old", note, round(took), round(time.Since(from.CutAt)))
	if in.renumbered || in.tree.RenumberedTmpfs() {
		in.event("devices", "its files have other device numbers, as theirs are in use on %s", in.host.config.Node)
	}
	if in.wasHeard() { // Otherwise the head lacks that generation as yet.
		in.reportLoss(head)
	}
	in.reportStranded()
	in.inheritBehind()
	if err := in.logs.Append(outlog.System, outlog.Opening(note, from.Template)); err != nil {
		return err
	}
	return in.tree.Resume()
}

// reportLoss says what the processes that head's newest generation has restored lack, if anything.
func (in *Instance) reportLoss(head heads.Head) {
	if head.Abandoned {
		in.event("loss", "its last instance ended unsaved: whatever it did after %s is lost%s", head.Latest().Instant().UTC().Format(time.RFC3339Nano), head.LastLoss().DescribeFiles())
	}
}

func round(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }

// firstRun starts or resumes the program, and begins to watch it. Precondition: the fence has admitted the instance.
func (in *Instance) firstRun(ctx context.Context, head heads.Head, from heads.Kept) error {
	begin := in.begin
	in.begin = nil
	if err := in.resize(head.Spec); err != nil { // It may have been updated since its rebuild.
		return err
	}
	if err := begin(ctx, head, from); err != nil {
		return err
	}
	go in.watchProgram()
	in.record.InitAlone = in.tree.Session(mainSession) == nil
	in.shareDisk()
	in.claimSpool()
	in.record.Started, in.record.SinceBoot = time.Now(), fence.Now()
	in.updateStatus(func(s *Status) { s.Started = in.record.Started })
	return nil
}

// writeRecord marks the instance as one that a later worker may recover.
func (in *Instance) writeRecord() error {
	data, err := json.Marshal(in.record)
	if err != nil {
		return err
	}
	return os.WriteFile(in.path(recordFile), data, 0o600)
}
