package sandbox

import "testing"

func TestABuilderThatDiedBeforeItsUseIsReplaced(t *testing.T) {
	t.Parallel()
	builder, err := Launch()
	check(t, err)
	check(t, builder.cmd.Process.Kill())
	_ = builder.wait() // It says that it was killed.
	c := newConfig(t)
	c.Builder = builder
	run(t, c, "echo built", "built")
}
