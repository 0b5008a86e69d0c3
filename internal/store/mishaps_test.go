package store

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/store/trust"
)

var mishapSeeds = flag.Uint64("mishaps", 2, "how many seeds TestRandomMishapsOfDisksLoseNothing runs")

// mishaps befall the disks of a store of three, one at a time.
type mishaps struct {
	*cluster
	// The size of a disk decides how much bits draws, so it must not choose the faults.
	rng, bits *rand.Rand
	objects   map[string][]byte
	past      [3][]image
}

// An image is a node's disk and machine at some earlier time.
type image struct {
	disk *vfs.MemFS
	host trust.Machine
}

func (m *mishaps) write(through int) {
	maps.Copy(m.objects, m.fill(through, fmt.Sprint("object", len(m.objects), "-"), 6))
}

func (m *mishaps) remember(i int) {
	host := restarted(m.nodes[i].host) // First, as an anchor is never ahead of its disk.
	m.past[i] = append(m.past[i], image{m.copyDisk(i), host})
}

func (m *mishaps) goBack(i int, to image, machineToo bool) {
	m.shutDown(i)
	m.nodes[i].setDisk(to.disk)
	if m.nodes[i].setDisk(m.copyDisk(i)); machineToo {
		m.nodes[i].host = restarted(to.host)
	}
	m.start(i)
}

func (m *mishaps) oldDisk(i int) {
	m.goBack(i, m.past[i][m.rng.IntN(len(m.past[i]))], m.rng.IntN(2) == 0)
}

// badBits turns one in a table and one in a segment.
func (m *mishaps) badBits(i int) {
	n := m.nodes[i]
	scrub := func() { _, _ = m.admin.Scrub(m.t.Context(), n.cfg.PeerListen) } // The damage may end the run under it.
	scrub()                                                                   // That makes a table.
	m.waitReady()
	m.shutDown(i)
	for _, dir := range []string{metaDir, dataDir + "/segments"} {
		names := slices.DeleteFunc(must(n.disk.List(path.Join(n.cfg.Dir, dir))), func(name string) bool { return dir == metaDir && path.Ext(name) != ".sst" })
		if slices.Sort(names); len(names) == 0 {
			continue
		}
		if data := must(n.disk.UnsafeGetFileDataBuffer(path.Join(n.cfg.Dir, dir, names[m.bits.IntN(len(names))]))); len(data) > 0 {
			data[m.bits.IntN(len(data))] ^= 1 << m.bits.IntN(8)
		}
	}
	m.start(i)
	m.waitReady()
	scrub()
}

func (m *mishaps) fullDisk(i int) {
	var disk filler
	m.shutDown(i)
	m.nodes[i].env.fs = disk.wrap(m.nodes[i].disk)
	m.start(i)
	m.waitReady()
	disk.full.Store(true)
	m.write((i + 1) % 3)
	if m.waitCount(&disk.refused, 1); m.rng.IntN(2) == 0 {
		m.crash(m.bits, i)
		m.start(i)
	}
	disk.full.Store(false)
}

// round has each kind of fault befall some disk, under load.
func (m *mishaps) round(seed uint64) {
	w, faults := m.startWorkload(seed), []func(int){m.oldDisk, m.badBits, m.fullDisk}
	for _, f := range m.rng.Perm(len(faults)) {
		victim := m.rng.IntN(3)
		m.t.Logf("fault %d on node %d", f, victim)
		m.each(m.remember)
		m.write(victim)
		faults[f](victim)
		m.waitReady()
		m.expect(victim, m.objects)
	}
	w.check(0)
	for key := range w.keys { // The next round's model begins with none.
		m.eventually("delete "+key, func() error { return m.nodes[0].s3.Delete(m.t.Context(), key) })
	}
}

func TestRandomMishapsOfDisksLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *mishapSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &mishaps{cluster: startCluster(t, 3), rng: rand.New(rand.NewPCG(seed, 1)), bits: rand.New(rand.NewPCG(seed, 2)), objects: map[string][]byte{}}
			m.round(seed)
			m.waitReady()
			m.each(m.remember)
			order := m.rng.Perm(3)
			for _, do := range []func(int){m.wipe, m.start} {
				do(order[0])
				do(order[1])
			}
			m.recoverThrough(order[2])
			m.waitReady()
			m.write(order[0])
			m.oldDisk(m.rng.IntN(3)) // Each that it can draw is from before the recovery.
			m.waitReady()
			m.round(seed)
			m.each(func(i int) { m.expect(i, m.objects) })
		})
	}
}
