package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/roster"
	"github.com/stet-run/stet/internal/store/trust"
)

func TestAStoreThatHasGoneBackClosesForARecovery(t *testing.T) {
	t.Parallel()
	t.Run("to an earlier pulse", func(t *testing.T) { goBackAltogether(t, true) })
	t.Run("to before the first", func(t *testing.T) { goBackAltogether(t, false) })
}

func TestANewStoreIsNotBehindAnEarlierOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.eventually("pulse", func() error {
		_, err := recovery.Pulse(t.Context(), c.nodes[0].s3, recovery.Beat{Store: "earlier", Count: 9}, func() {}, func(recovery.Beat) error { return nil })
		return err
	})
}

func goBackAltogether(t *testing.T, pulsed bool) {
	t.Parallel()
	c, rng, confirmed := startCluster(t, 3), rand.New(rand.NewPCG(1, 1)), recovery.Beat{}
	pulse := func() {
		t.Helper()
		c.eventually("pulse", func() error {
			next, err := recovery.Pulse(t.Context(), c.nodes[0].s3, confirmed, func() {}, func(recovery.Beat) error { return nil })
			if errors.Is(err, recovery.ErrWentBack) {
				t.Fatal(err)
			} else if err == nil {
				confirmed = next
			}
			return err
		})
	}
	objects := c.fill(0, "before", 6)
	if pulsed {
		pulse()
	}
	c.powerOff(rng, c.all()...)
	var disks []*vfs.MemFS
	var hosts []trust.Machine
	c.each(func(i int) { disks, hosts = append(disks, c.copyDisk(i)), append(hosts, restarted(c.nodes[i].host)) })
	c.each(c.start)
	pulse()
	c.powerOff(rng, c.all()...)
	for i, n := range c.nodes {
		n.setDisk(disks[i])
		n.host = hosts[i]
		c.start(i)
	}
	admin, _ := c.operator(0)
	c.eventually("close every group", func() error {
		if _, err := recovery.Pulse(t.Context(), c.nodes[0].s3, confirmed, func() { t.Fatal("the store passes for sound") }, func(recovery.Beat) error { return nil }); err == nil {
			t.Fatal("the pulse goes on")
		}
		if d, err := admin.Assess(t.Context(), c.nodes[0].cfg.Listen); err != nil || len(d.Survivors) < d.Groups {
			return errors.Join(errors.New("some are open"), err)
		}
		return nil
	})
	c.expectNoAnswer(1, "before0")
	d := c.rebuild(admin, 0)
	c.eventually("reopen", func() error { return admin.Reopen(t.Context(), c.nodes[0].cfg.Listen, d) })
	pulse()
	c.expect(1, objects)
}

func TestCopiesInThePulsesGroupPutAllGroupsInDoubt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var members []roster.Member
	c.each(func(i int) { members = append(members, roster.Member{Name: c.nodes[i].cfg.Name}) })
	groups := c.nodes[0].cfg.Groups
	copied := roster.Found(0, members, groups).Placement[blob.GroupOf("stet/"+recovery.PulseKey, groups)][:2]
	c.each(c.shutDown)
	for i, n := range c.nodes {
		if original := n.disk; slices.Contains(copied, n.cfg.Name) {
			n.setDisk(vfs.NewCrashableMem())
			must(vfs.Clone(original, n.disk, "/node", "/node"))
		}
		c.start(i)
	}
	admin, _ := c.operator(0)
	if d := c.rebuild(admin, 0); len(d.Survivors) != d.Groups {
		t.Fatalf("the damage is %+v", d)
	}
}
