package engine

import "testing"

// WithSettingsIn has restores take a directory for /proc/sys, on a host where all its limits bind. The test must not be parallel.
func WithSettingsIn(t *testing.T, dir string) {
	usual := localLimits
	t.Cleanup(func() { localLimits = usual })
	localLimits = func() hostLimits { return hostLimits{dir, true, true} }
}

// WithAbandonedCallsHidden has new trees do without the kernel's list of those. The test must not be parallel.
func WithAbandonedCallsHidden(t *testing.T) {
	usual := showsAbandonedCalls
	t.Cleanup(func() { showsAbandonedCalls = usual })
	showsAbandonedCalls = func() bool { return false }
}
