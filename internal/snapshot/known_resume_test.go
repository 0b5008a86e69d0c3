//go:build known

package snapshot

import "testing"

func TestKnownARestartJustAfterACommitLeavesTheFollowerWithoutCuts(t *testing.T) {
	p := newPair(t)
	p.write("m", 0, 200, 3)
	p.spoolCut()
	u, err := p.Promote(Promotion{})(bg)
	must(t, err)
	_, err = p.Commit(bg, u, CommitOptions{})
	if must(t, err); p.restart(p.all) != nil {
		t.Error("the next worker cannot run ahead before it has committed")
	}
}
