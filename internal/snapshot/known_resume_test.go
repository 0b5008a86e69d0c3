//go:build known

package snapshot

import "testing"

func TestKnownARestartInACommitLeavesTheFollowerWithoutCuts(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 200, 3)
	p.spoolCut()
	u, err := p.Promote(Promotion{})(bg)
	must(t, err)
	p.Swap(bg, u, CommitOptions{})
	if p.spoolCut(); p.restart(p.all) != nil {
		t.Error("the next worker cannot run ahead before it has committed")
	}
}
