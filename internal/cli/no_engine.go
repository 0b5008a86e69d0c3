//go:build !linux || !amd64

package cli

import (
	"fmt"

	"github.com/spf13/cobra"
)

// This file stands in for the verbs that link the engine. Those that only call a cluster work on any system.

const engineSystem = "Linux on x86-64"

func needing(system, verb string) *cobra.Command {
	return &cobra.Command{
		Use: verb, Short: "(only on " + system + ")", DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("'%s' needs %s: from here, reach a cluster with the variables from 'stet token create', or with STET_CONFIG", cmd.CommandPath(), system)
		},
	}
}

func (*app) engineRoles() []*cobra.Command {
	return []*cobra.Command{needing(engineSystem, "worker"), needing(engineSystem, "controller"), needing(engineSystem, "egress")}
}

func (*app) up() *cobra.Command           { return needing(engineSystem, "up") }
func (*app) down() *cobra.Command         { return needing(engineSystem, "down") }
func (*app) fault() *cobra.Command        { return needing(engineSystem, "fault") }
func (*app) s3() *cobra.Command           { return needing(engineSystem, "s3-env") }
func (*app) doctor() *cobra.Command       { return needing(engineSystem, "doctor") }
func (*app) bench() *cobra.Command        { return needing(engineSystem, "bench") }
func (*app) recoverStore() *cobra.Command { return needing(engineSystem, "recover") }

func localControllers(string) ([]string, bool) { return nil, false }
