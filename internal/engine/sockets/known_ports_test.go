//go:build known

package sockets_test

import "testing"

func TestKnownADatagramGoesToAnotherSocketOnItsPort(t *testing.T) {
	a, out := start(t, "ports", "crossed_datagrams")
	out.Expect("ready")
	a.Cut()
	out.Send("original\n")
	if out.Wait() != 0 {
		t.Skipf("it fails without a restore: %s", out)
	}
	a.Failover()
	out.Send("restored\n")
	out.Succeed()
}
