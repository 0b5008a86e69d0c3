//go:build linux && amd64

package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/doctor"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/internal/control/controller"
	"github.com/stet-run/stet/internal/node/relay"
	"github.com/stet-run/stet/internal/node/worker"
)

// engineRoles returns the roles that link the engine, which builds only for x86-64.
func (a *app) engineRoles() []*cobra.Command {
	return []*cobra.Command{
		role(a, pki.Worker, "Run actors on this machine", config.File.Worker, runWorker),
		role(a, pki.Controller, "Run a controller: the API, placement and failover", config.File.Controller, controller.Run),
		role(a, pki.Egress, "Make actors' connections to the outside, so that no drain waits for them", config.File.EgressNode, relay.RunEgress),
	}
}

// runWorker refuses a kernel on which a checkpoint could be wrong.
func runWorker(ctx context.Context, c worker.Config) error {
	notice := make(chan os.Signal, 1)
	signal.Notify(notice, unix.SIGUSR1)
	c.Notice = notice
	if err := doctor.CheckSaving(); err != nil {
		return fmt.Errorf("this host cannot save actors: %w; see 'stet doctor'", err)
	}
	return worker.Run(ctx, c)
}

// localControllers returns the addresses of the cluster in dir, if that is one from 'stet up'.
func localControllers(dir string) ([]string, bool) {
	e, isLocal := local.Find(dir)
	return e.Controllers, isLocal
}
