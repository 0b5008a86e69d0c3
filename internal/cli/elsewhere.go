//go:build !linux

package cli

import (
	"time"

	"github.com/spf13/cobra"
)

// This file stands in for the verbs that need Linux on any processor.

func (a *app) roles() []*cobra.Command {
	return append(a.engineRoles(), needing("Linux", "store"), needing("Linux", "gateway"), needing("Linux", "issuer"))
}

func (*app) init() *cobra.Command  { return needing("Linux", "init") }
func (*app) issue() *cobra.Command { return needing("Linux", "issue") }

// flush can only leave a signal time to arrive, as this system has no markerSignal.
func (signalRelay) flush() { time.Sleep(50 * time.Millisecond) }
