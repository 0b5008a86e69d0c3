package snapshot

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/format"
)

func TestMostStatesAreStoredAsDeltas(t *testing.T) {
	_, repo, a := newActor(t)
	a.largeState = true
	const commits = 200
	deltas := 0
	for i := range uint64(commits) {
		a.write("m", i%50, 1, 2*i+1)
		g, err := repo.Packs.Open(bg, a.save(t).Latest().Manifest)
		must(t, err)
		m := g.Manifest
		if !bytes.Equal(g.State, stateAt(m.CutAt)) {
			t.Fatalf("generation %d has another state", m.Generation)
		}
		if m.StateBase == (format.Ref{}) {
			continue
		}
		if deltas++; m.State.Length > 200 || m.Packs[m.StateBase.Key].Size == 0 {
			t.Fatalf("the delta has %d bytes, and its base's pack is listed as %+v", m.State.Length, m.Packs[m.StateBase.Key])
		}
	}
	if deltas < commits*3/4 {
		t.Errorf("%d of %d states are deltas", deltas, commits)
	}
}

func TestNoCommittedStateHasItsBaseInTheSpool(t *testing.T) {
	p := newPair(t)
	p.largeState = true
	for round := range uint64(12) {
		for i := range uint64(3) {
			p.write("m", i, 4, 2*round+3)
			p.deliver(p.spoolCut())
		}
		if round%2 == 0 {
			u, err := p.TakeSpooled(Taking{})(bg)
			must(t, err)
			_, err = p.Commit(bg, u, CommitOptions{})
			must(t, err)
		} else {
			p.save(t)
		}
		must(t, errors.Join(p.shed(bg, nil), p.Sweep(bg)))
		headHolds(t, p.all, "a", p.now)
	}
	p.deliver(p.spoolCut())
	p.takeOver()
	headHolds(t, p.all, "a", p.now)
}
