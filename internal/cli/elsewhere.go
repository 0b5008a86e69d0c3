//go:build !linux

package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// This file stands in for the verbs that run nodes or work on their files. All others only call a cluster, and work on any system.

func linuxOnly(verb string) *cobra.Command {
	return &cobra.Command{
		Use: verb, Short: "(only on Linux)", DisableFlagParsing: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return fmt.Errorf("'%s' needs Linux: from here, reach a cluster with the variables from 'stet token create', or with STET_CONFIG", cmd.CommandPath())
		},
	}
}

func (*app) roles() (verbs []*cobra.Command) {
	for _, role := range []string{"worker", "store", "controller", "gateway", "egress", "issuer"} {
		verbs = append(verbs, linuxOnly(role))
	}
	return verbs
}

func (*app) up() *cobra.Command           { return linuxOnly("up") }
func (*app) down() *cobra.Command         { return linuxOnly("down") }
func (*app) fault() *cobra.Command        { return linuxOnly("fault") }
func (*app) init() *cobra.Command         { return linuxOnly("init") }
func (*app) issue() *cobra.Command        { return linuxOnly("issue") }
func (*app) s3() *cobra.Command           { return linuxOnly("s3") }
func (*app) doctor() *cobra.Command       { return linuxOnly("doctor") }
func (*app) bench() *cobra.Command        { return linuxOnly("bench") }
func (*app) recoverStore() *cobra.Command { return linuxOnly("recover") }

// flush can only leave a signal time to arrive, as this system has no markerSignal.
func (signalRelay) flush() { time.Sleep(50 * time.Millisecond) }
