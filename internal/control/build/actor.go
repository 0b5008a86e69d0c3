package build

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/panics"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/recipe"
	"github.com/stet-run/stet/internal/host/layer"
)

const (
	// buildLabel has the template that an actor builds.
	buildLabel = "stet.build"
	// maxTries bounds the attempts at a step that a failover, or a lost connection, breaks off.
	maxTries = 4
	// scriptPath is where a step's own program lies. No layer holds that directory.
	scriptPath = "/dev/shm/.stet-script"
)

// A build has one actor at a time, always of this name.
func actorName(build string) string { return "build-" + build }

// IsBuilder reports whether the actor with a qualified name is that of a build under way.
func (s *Service) IsBuilder(name string) bool {
	id, ok := strings.CutPrefix(spec.Bare(name), actorName(""))
	s.mu.Lock()
	defer s.mu.Unlock()
	return ok && s.running[[2]string{spec.Tenant(name), id}] != nil
}

// launch replaces the build's actor with a new one on an image. That runs no start command, and the image's own command only if it is asked to.
func (b *builder) launch(ctx context.Context, image string, disk int64, withCommand bool) error {
	b.launched = true // An earlier leader may have left one.
	if err := b.dismiss(ctx); err != nil {
		return err
	}
	r := b.request
	b.launched = true
	actor := &v1.Spec{
		Name: actorName(r.RequestId), Image: image, Labels: map[string]string{buildLabel: r.Template},
		MemoryBytes: r.MemoryBytes, Cpus: r.Cpus, DiskBytes: disk, Outbound: r.Outbound, Lifetime: durationpb.New(timeLimit),
	}
	if !withCommand {
		actor.Entrypoint, actor.Args = new(""), spec.NoProgram()
	}
	_, err := b.stet.RunWith(ctx, &v1.RunRequest{Spec: actor})
	return err
}

// tryStart gives the build an actor on a template's image that has become ready. Without a start command, it is the image's own that has to.
func (b *builder) tryStart(ctx context.Context, image string, disk int64, config spec.ImageConfig) error {
	if err := b.launch(ctx, image, disk, len(config.Start) == 0); err != nil {
		return err
	}
	name := actorName(b.request.RequestId)
	err := b.Start(ctx, name, config)
	if len(config.Start) == 0 && b.viewOf(ctx, name).State == placement.StateExited { // A job may end first, or need what only a run gives it.
		return nil
	}
	return err
}

// dismiss removes the build's actor, if it may have one.
func (b *builder) dismiss(ctx context.Context) error {
	if !b.launched {
		return nil
	}
	err := b.stet.Remove(ctx, actorName(b.request.RequestId))
	if err == nil || connect.CodeOf(err) == connect.CodeNotFound {
		b.launched, err = false, nil
	}
	return err
}

// A refusal is the failure that an operation has reported itself, and that no repetition would cure.
type refusal struct{ error }

func (r refusal) Unwrap() error { return r.error }

// A prefix keeps the first bytes that are written to it.
type prefix struct{ bytes.Buffer }

func (p *prefix) Write(data []byte) (int, error) {
	const most = 1 << 10
	p.Buffer.Write(data[:min(len(data), most-p.Len())])
	return len(data), nil
}

// operate makes an operation, and returns once its effect is saved.
func (b *builder) operate(ctx context.Context, op layer.Op, in io.Reader, out io.Writer) error {
	var complaint prefix
	code, err := b.stet.Exec(ctx, client.Exec{
		Actor: actorName(b.request.RequestId), Args: op.Args(), Dir: "/", User: "0", Stdin: in, Stdout: out, Stderr: &complaint, Durable: true,
	})
	if err == nil && code != 0 {
		return refusal{errors.New(cmp.Or(strings.ToValidUTF8(complaint.String(), "?"), exitText(code)))}
	}
	return err
}

func exitText(code int) string {
	if code == 128+9 {
		return "it was killed, as for want of memory: give the build more"
	}
	return fmt.Sprint("it ended with exit code ", code)
}

// finalCodes are those of failures that no host's death causes.
var finalCodes = []connect.Code{connect.CodeResourceExhausted, connect.CodeUnauthenticated, connect.CodePermissionDenied}

// repeat calls try again while it fails in a way that the death of a host can cause.
func (b *builder) repeat(ctx context.Context, try func() error) (err error) {
	for range maxTries {
		err = try()
		_, refused := errors.AsType[refusal](err)
		if err == nil || refused || ctx.Err() != nil || errors.Is(err, panics.ErrCaught) || slices.Contains(finalCodes, connect.CodeOf(err)) {
			break
		}
		b.log.note("trying again: %v", err)
	}
	return err
}

// feed makes an operation with what write writes as its input.
func (b *builder) feed(ctx context.Context, op layer.Op, write func(io.Writer) error) error {
	return piped(write, func(r io.Reader) error { return b.operate(ctx, op, r, nil) })
}

// run runs a step's command.
func (b *builder) run(ctx context.Context, r *recipe.Run) error {
	args := r.Args
	if r.Script != "" {
		files, inline := selection{files: index{}}, map[string]string{"script": r.Script}
		files.addInline("script", r.Script)
		op := layer.Op{Kind: layer.Copy, Dest: scriptPath, Single: true, Mode: new(uint32(0o755))}
		if err := b.feed(ctx, op, func(w io.Writer) error { return files.write(w, inline, false, nil) }); err != nil {
			return err
		}
		args = []string{scriptPath}
	}
	for _, dirs := range r.Empty {
		if err := b.operate(ctx, layer.Op{Kind: layer.Hide, Paths: dirs.Paths, Owner: dirs.Owner, Mode: &dirs.Mode}, nil, nil); err != nil {
			return err
		}
	}
	out, errs := b.log.output(), b.log.output()
	code, err := b.stet.Exec(ctx, client.Exec{
		Actor: actorName(b.request.RequestId), Args: args, Env: r.Env, Dir: r.Dir, User: cmp.Or(r.User, "0"), Stdout: out, Stderr: errs, Durable: true,
		Interrupted: func(why string) { b.log.note("%s", why) },
	})
	out.flush()
	errs.flush()
	b.log.endOutput()
	switch {
	case connect.CodeOf(err) == connect.CodeInvalidArgument: // There is no such program, user or directory.
		return refusal{err}
	case err != nil:
		return err
	case code != 0:
		return refusal{errors.New(exitText(code))}
	}
	for _, dirs := range slices.Backward(r.Empty) {
		if err := b.operate(ctx, layer.Op{Kind: layer.Show, Paths: dirs.Paths}, nil, nil); err != nil {
			return err
		}
	}
	return nil
}
