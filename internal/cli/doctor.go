//go:build linux && amd64

package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/stet-run/stet/internal/cli/doctor"
)

func (a *app) doctor() *cobra.Command {
	return &cobra.Command{
		Use: "doctor", Short: "Check what this host lacks to run actors", Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			results := doctor.RunWithActor(cmd.Context())
			if err := context.Cause(cmd.Context()); err != nil { // An interrupted check says nothing of the host.
				return err
			}
			return errors.Join(needs(results), a.report(results, func(w io.Writer) {
				for _, r := range results {
					switch {
					case r.Note != "":
						row(w, r.Name, "ok: "+r.Note)
					case r.OK:
						row(w, r.Name, "ok")
					case r.Optional:
						row(w, r.Name, "missing, so checkpoints refuse some state; "+r.Remedy)
					default:
						row(w, r.Name, "missing")
					}
				}
			}))
		},
	}
}

// needs returns an error that names each failed check and its remedy.
func needs(results []doctor.Result) error {
	var list string
	for _, r := range results {
		if r.Fails() {
			list += fmt.Sprintf("\n  %s: %s\n    remedy: %s", r.Name, r.Problem, r.Remedy)
		}
	}
	if list != "" {
		return errors.New("this host cannot run actors:" + list)
	}
	return nil
}
