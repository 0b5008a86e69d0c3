package life

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
)

// The node learns late, and out of order, which version the leader has. It does not always count its own changes.
func TestChangesGiveTheWholeReportOnAnyLaterVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var log Changelog[uint64]
	versions, whole, now, told := []uint64{}, map[uint64]map[string]uint64{}, map[string]uint64{}, 0
	for version := uint64(1); len(versions) < 2000; version += random.Uint64N(2) {
		id := fmt.Sprint(random.IntN(8))
		if now[id] = random.Uint64N(3); now[id] == 0 {
			delete(now, id)
		}
		var running []Epoch
		for id, epoch := range now {
			running = append(running, Epoch{id, epoch})
		}
		version = log.Note(version, running, func(e Epoch) uint64 { return e.Epoch })
		if was, ok := whole[version]; ok && !maps.Equal(was, now) {
			t.Fatalf("version %d is both %v and %v", version, was, now)
		}
		versions, whole[version] = append(versions, version), maps.Clone(now)
		later := versions[max(0, len(versions)-1-random.IntN(6)):]
		changed, gone, ok := log.Since(later[0], running)
		if !ok {
			continue
		}
		told++
		for _, has := range later {
			got := maps.Clone(whole[has])
			for _, e := range changed {
				got[e.ID] = e.Epoch
			}
			for _, id := range gone {
				delete(got, id)
			}
			if !maps.Equal(got, now) {
				t.Fatalf("the changes since %d make %v of version %d, want %v", later[0], got, has, now)
			}
		}
	}
	if told < 1000 {
		t.Errorf("only %d reports were of changes", told)
	}
}
