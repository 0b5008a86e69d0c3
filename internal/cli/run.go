package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/cli/config"
)

func (a *app) run() *cobra.Command {
	var (
		s            spec.Actor
		source, node string
		template     string
		entrypoint   *string
		outbound     []string
		inject       *v1.Inject
		chosen       bool // the interval
		memory, disk = config.Size(spec.DefaultMemory), config.Size(spec.DefaultDisk)
	)
	cmd := &cobra.Command{
		Use:     "run --name NAME [flags] -- COMMAND [ARG...]",
		Short:   "Start an actor, and return once it runs",
		Example: "  stet run --name web --copy ./site --port 8000 -- python3 -m http.server",
		PreRunE: func(cmd *cobra.Command, args []string) error {
			s.Args, s.Env, s.Memory, s.Disk = args, environment(s.Env), int64(memory), int64(disk)
			if s.Name == "" {
				return usageError(cmd, errors.New("the actor needs a name: give --name"))
			}
			chosen = cmd.Flags().Changed("interval")
			if s.Interval < 0 {
				return fmt.Errorf("interval %v is negative: use 0 to save only on request", s.Interval)
			} else if s.Interval == 0 {
				s.Interval = spec.Never
			}
			if info, err := os.Stat(source); cmd.Flags().Changed("copy") && (err != nil || !info.IsDir()) {
				return fmt.Errorf("cannot copy %q: give --copy an existing directory", source)
			}
			if cmd.Flags().Changed("entrypoint") {
				entrypoint = new(cmd.Flag("entrypoint").Value.String())
			}
			if cmd.Flags().Changed("outbound") {
				var err error
				if s.Outbound, err = spec.ParseOutbound(outboundRules(outbound)); err != nil {
					return err
				}
			}
			if template != "" && !cmd.Flags().Changed("memory") {
				memory = 0 // The template's own applies.
			}
			check := s
			if check.Args = (spec.ImageConfig{}).Command(entrypoint, s.Args); s.Image+template != "" {
				check.Args = append([]string{"its entrypoint"}, check.Args...)
			}
			return check.Validate()
		},
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			m := &v1.Spec{
				Name: s.Name, Args: s.Args, Env: s.Env, Interval: durationpb.New(s.Interval), MemoryBytes: int64(memory), DiskBytes: s.Disk, Image: s.Image, Template: template,
				IdleAfter: durationpb.New(s.IdleAfter), DurableReplies: s.DurableReplies, DurableConnections: s.DurableConnections,
				Cpus: s.CPUs, Lifetime: durationpb.New(s.Lifetime), SuspendAtExpiry: s.SuspendAtExpiry, Labels: s.Labels, Inject: inject,
			}
			if s.Outbound != nil {
				m.Outbound = &v1.Outbound{Allow: s.Outbound.Rules()}
			}
			if !chosen {
				m.Interval = nil
			}
			if m.Entrypoint = entrypoint; s.Image != "" {
				stored, err := a.addImage(ctx, c, s.Image)
				if err != nil {
					return err
				}
				m.Image = stored.Id
			}
			for _, port := range s.Ports {
				m.Ports = append(m.Ports, uint32(port))
			}
			var pack func(io.Writer) error
			if source != "" {
				pack = func(w io.Writer) error {
					defer a.Step("starting %s", s.Name)
					return archive.Pack(io.MultiWriter(w, a.meter()), source, ".", a.skipped)
				}
			}
			a.Step("starting %s", s.Name)
			return a.outcome(c.Run(ctx, m, node, pack))
		}),
	}
	f := cmd.Flags()
	f.SetInterspersed(false)
	f.StringVar(&s.Name, "name", "", "the actor's name")
	f.StringVar(&source, "copy", "", "a `directory` whose contents fill /app, the working directory")
	f.StringArrayVarP(&s.Env, "env", "e", nil, "set `NAME=VALUE`, or pass on NAME from this environment")
	f.IntSliceVarP(&s.Ports, "port", "p", nil, "publish a `port` at a lasting URL")
	f.DurationVar(&s.Interval, "interval", spec.DefaultInterval, "age that the last checkpoint may reach; 0 saves only on request; if not given, Stet keeps it younger where that is cheap")
	// An actor that sleeps costs only its storage; what that saves a fleet was not measured. It is off because the actor's
	// own timers do not wake it, and a request waits for it: a resume took 0.17 to 0.89 s (docs/performance.md). Turn it
	// on for an actor that works only when it is asked. See journal/idle-actors.md.
	f.DurationVar(&s.IdleAfter, "idle-after", 0, "suspend it once it has been idle for so long, and wake it on the next request")
	// With durable replies, no failover undoes work that a client has seen. It is off because each reply waits for a
	// checkpoint: 10 ms in place of 0.7 at the median for a small actor (docs/performance.md), and seconds for a hot one.
	// Turn it on if callers must never see the actor forget. See journal/durable-replies.md.
	f.BoolVar(&s.DurableReplies, "durable-replies", false, "hold each reply through the gateway until the state behind it is saved")
	// With durable connections, no failover repeats an effect or ends a connection. It is off because each flight of bytes waits
	// for a checkpoint, which for a hot actor takes seconds. Turn it on if the actor's requests must not be repeated.
	// See journal/connections-through-failovers.md.
	f.BoolVar(&s.DurableConnections, "durable-connections", false, "hold all that it sends until that is saved, so that no failover repeats an effect or ends a connection")
	f.Var(&memory, "memory", "limit of memory")
	f.Float64Var(&s.CPUs, "cpus", 0, "limit of processor time, in processors (default: a fair share of its worker's)")
	f.DurationVar(&s.Lifetime, "lifetime", 0, "remove it this long after its start")
	// Spec.suspend_at_expiry says what this gains, and why it is off.
	f.BoolVar(&s.SuspendAtExpiry, "suspend-at-expiry", false, "at the end of its lifetime, suspend it instead")
	f.VarP(labelFlag{&s.Labels}, "label", "l", "label it")
	f.StringSliceVar(&outbound, "outbound", nil, "all the `hosts` and ranges that it may reach, or none (default: all that its worker allows)")
	injectFlag{&inject}.addTo(cmd, "")
	f.Var(&disk, "disk", "size of its disk")
	f.StringVar(&s.Image, "image", "", "a registry `reference`, OCI layout, archive or id of an image, in place of the host's system directories")
	f.StringVar(&template, "template", "", "the `NAME[:TAG]` of a template, in place of an image")
	f.String("entrypoint", "", "a `program` in place of the image's Entrypoint and Cmd")
	f.StringVar(&node, "node", "", "the worker to start on")
	cmd.MarkFlagsMutuallyExclusive("image", "template")
	return cmd
}

// outboundRules reads the value of --outbound.
func outboundRules(given []string) []string {
	if slices.Equal(given, []string{"none"}) {
		return nil
	}
	return given
}

// environment gives each bare NAME its value here. One that is not set stays
// bare, and is refused later.
func environment(entries []string) []string {
	for i, e := range entries {
		if value, set := os.LookupEnv(e); set && !strings.Contains(e, "=") {
			entries[i] = e + "=" + value
		}
	}
	return entries
}

func (a *app) skipped(path string) {
	a.Warn("left out %q: only files, directories and links are copied", path)
}

// A meter shows as progress how many bytes have been written to it.
type meter struct {
	*progress
	total uint64
}

func (a *app) meter() io.Writer { return &meter{progress: a.progress} }

func (m *meter) Write(p []byte) (int, error) {
	m.total += uint64(len(p))
	m.Step("copied %s", humanize.IBytes(m.total))
	return len(p), nil
}
