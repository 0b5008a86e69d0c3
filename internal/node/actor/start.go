package actor

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/stub"
	"github.com/stet-run/stet/internal/host/sandbox"
	"github.com/stet-run/stet/internal/host/stage"
	"github.com/stet-run/stet/internal/host/volume"
	"github.com/stet-run/stet/internal/node/command"
	"github.com/stet-run/stet/internal/node/life"
	"github.com/stet-run/stet/internal/snapshot"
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
	in := h.newInstance(record{ID: plan.Head.ID, Epoch: plan.Epoch, RestoredFrom: plan.From.Generation, Manifest: plan.From.Manifest, Spec: plan.Head.Spec})
	if err := h.claim(ctx, in); err != nil {
		return nil, err
	}
	ctx, cancel := in.bound(ctx)
	defer cancel()
	defer h.scheduler.Restoring()()
	h.loads.rebuilds.Add(1)
	defer h.loads.rebuilds.Add(-1)
	if err := in.rebuild(ctx, plan); err != nil {
		in.End(err)
		return nil, err
	}
	go in.watchParts()
	return in, nil
}

// bound returns a context that also ends with the instance.
func (in *Instance) bound(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(in.ctx, func() { cancel(context.Cause(in.ctx)) })
	return ctx, func() { stop(); cancel(nil) }
}

func (in *Instance) rebuild(ctx context.Context, plan life.Plan) error {
	began, from := time.Now(), plan.From
	if err := in.destroy(); err != nil {
		return fmt.Errorf("clear an earlier instance: %w", err)
	}
	helpers := in.takeWarm()
	defer helpers.dismiss()
	if err := os.MkdirAll(in.dir, 0o700); err != nil {
		return err
	}
	saved, err := in.host.repo.WithShelf(in.shelf()).Open(ctx, from.Manifest)
	if err != nil {
		return fmt.Errorf("read generation %d: %w", from.Generation, err)
	}
	in.warmCopy.topUp(ctx, saved)
	if err := helpers.await(); err != nil {
		return err
	}
	if plan.Why == life.Browse {
		return in.browse(ctx, plan, saved, helpers)
	}
	if err := in.build(ctx, plan, saved, helpers); err != nil {
		return err
	}
	if from.Generation == 0 {
		cmd, err := in.seed(ctx)
		in.begin = func(ctx context.Context, head snapshot.Head) error { return in.launch(ctx, cmd, head) }
		return err
	}
	if err := in.restore(ctx, saved, plan.Why); err != nil {
		return fmt.Errorf("restore generation %d: %w", from.Generation, err)
	}
	if err := in.fetchAhead(ctx, saved); err != nil {
		return err
	}
	took := time.Since(began)
	in.begin = func(_ context.Context, head snapshot.Head) error { return in.resume(head, took) }
	return in.adoptCommands()
}

// launch starts the actor's program.
func (in *Instance) launch(ctx context.Context, cmd engine.Command, head snapshot.Head) error {
	_, err := in.tree.Spawn(ctx, mainSession, cmd)
	if _, ok := errors.AsType[*engine.ExecError](err); ok {
		return in.blame(ctx, err)
	} else if err != nil {
		return err
	}
	in.event("start", "started on %s, epoch %d", in.host.config.Node, head.Epoch)
	if head.Abandoned {
		const note = "its last instance ended before it was ever saved, so it has started again from scratch"
		in.event("loss", note)
		err = in.logs.Append(outlog.System, []byte(note+"\n"))
	}
	return errors.Join(err, in.markRunning())
}

// resume lets the restored processes run. Their rebuild has taken so long.
func (in *Instance) resume(head snapshot.Head, took time.Duration) error {
	from := head.Latest()
	note := fmt.Sprintf("restored generation %d on %s, epoch %d", from.Generation, in.host.config.Node, head.Epoch)
	in.event("restore", "%s, in %v, from a cut %v old", note, round(took), round(time.Since(from.CutAt)))
	if head.Abandoned {
		in.event("loss", "its last instance ended unsaved: whatever it did after %s is lost", from.CutAt.UTC().Format(time.RFC3339Nano))
	}
	if err := in.logs.Append(outlog.System, []byte(note+"\n")); err != nil {
		return err
	}
	if err := in.tree.Resume(); err != nil {
		return err
	}
	return in.markRunning()
}

func round(d time.Duration) time.Duration { return d.Round(100 * time.Microsecond) }

// build makes an empty sandbox, on a volume that holds the files of saved.
func (in *Instance) build(ctx context.Context, plan life.Plan, saved *snapshot.Generation, with *helpers) (err error) {
	config, actor, from := in.host.config, in.record.Spec, plan.From
	disk := volume.Config{ID: in.ID(), Epoch: plan.Epoch, Dir: in.path(volumeDir), Size: actor.Disk, LoadAfter: latestLoad, Server: with.server}
	var needs engine.Needs
	if from.Generation > 0 && plan.Why != life.Browse {
		if needs, err = engine.Describe(saved.State); err != nil {
			return err
		}
		if missing := needs.CPU.Missing(engine.LocalCPU()); len(missing) > 0 {
			return fmt.Errorf("generation %d needs a host with %s", from.Generation, strings.Join(missing, ", "))
		}
		if plan.Why == life.Recovery {
			needs = needs.Later()
		}
		disk.Revive, disk.Device, disk.Older = needs.Revive, needs.Devices.Root, olderCopy(plan)
	}
	if actor.Image != "" {
		if err := in.useImage(ctx, &disk); err != nil {
			return err
		}
	}
	disk.Base, disk.History = in.base(saved), historyOf(ctx, saved)
	if err := in.writeRunDir(); err != nil {
		return err
	}
	if in.volume, err = volume.Open(ctx, disk); err != nil {
		return fmt.Errorf("open the volume: %w", err)
	}
	in.sandbox, err = sandbox.Start(ctx, sandbox.Config{
		ID: in.ID(), Hostname: spec.Bare(actor.Name), Dir: in.path(sandboxDir), Root: in.volume.Path(), RunDir: in.path(runDir),
		Init: stub.ELF(), Memory: actor.Memory, Pids: spec.MaxTasks, Builder: with.builder, Image: actor.Image != "",
		Monotonic: needs.Monotonic, Boottime: needs.Boottime, Devices: needs.Devices, HostInodes: needs.HostInodes,
		ResolvConf: config.Network.ResolvConf(), Hide: append([]string{config.Dir}, config.Hide...),
	})
	if err != nil {
		return fmt.Errorf("start the sandbox: %w", err)
	}
	if err := in.checkDevices(needs, plan); err != nil {
		return err
	}
	return in.join()
}

// join connects the worker to a sandbox, new or recovered.
func (in *Instance) join() error {
	netns, err := in.sandbox.NetNS()
	if err != nil {
		return err
	}
	defer netns.Close()
	if in.link, err = in.host.config.Network.Connect(in.ID(), netns); err != nil {
		return fmt.Errorf("connect the network: %w", err)
	}
	if in.logs, err = outlog.Open(in.path("log"), logLimit); err != nil {
		return err
	}
	if in.events, err = outlog.Open(in.path("events"), eventLimit); err != nil {
		return err
	}
	if err := in.openCommands(); err != nil {
		return err
	}
	if err := in.listen(); err != nil {
		return fmt.Errorf("listen for the actor's requests: %w", err)
	}
	if in.stage, err = stage.Open(in.dir, in.host.budget); err != nil {
		return err
	}
	in.tree, err = engine.Attach(engine.Config{Sandbox: in.sandbox, Stage: in.stage, HostFiles: in.host.hostFiles})
	return err
}

// seed fills /app, and returns the actor's program.
func (in *Instance) seed(ctx context.Context) (engine.Command, error) {
	cmd, err := in.complete(command.Spec{Args: in.record.Spec.Args})
	if err != nil {
		return cmd, in.blame(ctx, err)
	}
	if in.record.Spec.Seeded {
		archive, w := io.Pipe()
		fetched := make(chan error, 1)
		go func() {
			err := in.host.repo.GetSeed(ctx, in.ID(), w)
			w.CloseWithError(err)
			fetched <- err
		}()
		err := in.sandbox.ExtractAs(ctx, archive, workDir, int(cmd.User.UID), int(cmd.User.GID))
		archive.Close()
		if err := <-fetched; err != nil && !errors.Is(err, io.ErrClosedPipe) {
			return cmd, fmt.Errorf("fetch the copied files: %w", err)
		}
		if err != nil {
			return cmd, in.blame(ctx, fmt.Errorf("copy files to %s: %w", workDir, err))
		}
	}
	return cmd, nil
}

// blame holds the actor to account for err, unless the node may be at fault.
func (in *Instance) blame(ctx context.Context, err error) error {
	if ctx.Err() != nil || in.volume.Err() != nil {
		return errors.Join(err, in.volume.Err())
	}
	return &StartError{err}
}

func (in *Instance) restore(ctx context.Context, saved *snapshot.Generation, why life.Occasion) error {
	group, ctx := errgroup.WithContext(ranked(ctx, saved, why))
	group.Go(func() error { return in.logs.Load(ctx, saved.Space(outlog.LogSpace)) })
	group.Go(func() error { return in.events.Load(ctx, saved.Space(outlog.EventSpace)) })
	group.Go(func() error { return in.commands.Load(ctx, saved) })
	group.Go(func() error { return in.restoreProcesses(ctx, saved, why) })
	return group.Wait()
}

// writeRunDir writes what the actor reads under /run/stet.
func (in *Instance) writeRunDir() error {
	r := in.record
	status, err := json.Marshal(map[string]any{"name": spec.Bare(r.Spec.Name), "node": in.host.config.Node, "epoch": r.Epoch, "generation": r.RestoredFrom})
	if err != nil {
		return err
	}
	dir := in.path(runDir)
	errs := []error{os.MkdirAll(dir, 0o700), os.Chmod(dir, 0o755)}
	for name, value := range map[string]any{"epoch": r.Epoch, "generation": r.RestoredFrom, "status.json": string(status)} {
		errs = append(errs, os.WriteFile(dir+"/"+name, fmt.Appendln(nil, value), 0o600), os.Chmod(dir+"/"+name, 0o644))
	}
	return errors.Join(errs...)
}

// markRunning begins to watch the program, and marks the instance as one that a later worker may recover.
func (in *Instance) markRunning() error {
	go in.watchProgram()
	in.host.disk.add(in)
	in.record.Started = time.Now()
	data, err := json.Marshal(in.record)
	if err != nil {
		return err
	}
	return os.WriteFile(in.path(recordFile), data, 0o600)
}

// attach finds the parts of an instance that an earlier worker started.
func (in *Instance) attach() error {
	data, err := os.ReadFile(in.path(recordFile))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, &in.record); err != nil {
		return err
	}
	in.record.Started = cmp.Or(in.record.Started, time.Now()) // An earlier release kept none.
	if in.volume, err = volume.Attach(in.path(volumeDir), in.base(nil)); err != nil {
		return err
	}
	if in.sandbox, err = sandbox.Attach(in.path(sandboxDir)); err != nil {
		return err
	}
	if err := in.join(); err != nil {
		return err
	}
	if in.tree.Session(mainSession) == nil {
		return errors.New("the actor's program is unknown to the engine")
	}
	if err := errors.Join(in.holdImage(), in.commands.Recover()); err != nil {
		return err
	}
	return in.adoptCommands()
}
