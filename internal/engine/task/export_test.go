package task

import "testing"

// ExecKeepsAmbient is the kernel's answer.
var ExecKeepsAmbient = execKeepsAmbient

// WithOldExec has a test that is not parallel restore as on a kernel before Linux 6.17.
func WithOldExec(t *testing.T) {
	execKeepsAmbient = func() bool { return false }
	t.Cleanup(func() { execKeepsAmbient = ExecKeepsAmbient })
}
