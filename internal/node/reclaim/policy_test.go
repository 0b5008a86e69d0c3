package reclaim

import (
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/host/cgroup"
)

const mib = 1 << 20

// A model is an actor whose host carries out every order at once, oldest pages first.
type model struct {
	Policy
	Sample
	host  Host
	order Order
	// uncut keeps its cuts from succeeding.
	uncut bool
}

func newModel() *model {
	return &model{
		Sample: Sample{At: time.Unix(1, 0), Resident: cgroup.Resident{Private: 512 * mib, Limit: 1024 * mib}},
		host:   Host{Swaps: true, SwapRoom: 1 << 40},
	}
}

// touch has it use its newest bytes, and reports whether any had to be read back. The kernel reads four pages at a fault.
func (m *model) touch(bytes int64) bool {
	back := max(0, bytes-m.inMemory())
	m.Swapped, m.MajorFaults = m.Swapped-back, m.MajorFaults+back/(4*page.Size)
	return back > 0
}

// run takes samples for a while, in which it uses that share of a processor.
func (m *model) run(d time.Duration, cpu float64) {
	for end := m.At.Add(d); m.At.Before(end); {
		if m.At, m.CPU = m.At.Add(period), m.CPU+time.Duration(cpu*float64(period)); !m.uncut {
			m.CutAt = m.At
		}
		m.order = m.Step(m.host, m.Sample)
		m.Swapped, m.host.SwapRoom = m.Swapped+m.order.Reclaim, m.host.SwapRoom-m.order.Reclaim
	}
}

func TestAWaitingActorKeepsAQuarterOrLessIfItHardlyFaults(t *testing.T) {
	idle, faulting := newModel(), newModel()
	for range 150 {
		faulting.MajorFaults += 4 * fewFaults
		faulting.run(period, 0.01)
		idle.run(period, 0.01)
	}
	if got := [2]int64{idle.inMemory() / (8 * mib), faulting.inMemory() / (8 * mib)}; got != [2]int64{32 / 8, 128 / 8} {
		t.Errorf("they have %d and %d MiB", idle.inMemory()/mib, faulting.inMemory()/mib)
	}
}

func TestNothingIsTakenUnlessItIsColdSavedAndHasSomewhereToGo(t *testing.T) {
	for name, change := range map[string]func(m *model){
		"busy":          func(m *model) { m.run(time.Minute, 0.5) },
		"unsaved":       func(m *model) { m.uncut = true; m.run(time.Minute, 0) },
		"shared memory": func(m *model) { m.Shared = 100 * mib; m.run(time.Minute, 0) },
		"small":         func(m *model) { m.Private = leastKept; m.run(time.Minute, 0) },
		"full swap":     func(m *model) { m.host.SwapRoom = 0; m.run(time.Minute, 0) },
		"no swap":       func(m *model) { m.host = Host{Pressure: Critical}; m.run(time.Minute, 0) },
	} {
		m := newModel()
		if change(m); m.Swapped != 0 {
			t.Errorf("%s: %d MiB were taken", name, m.Swapped/mib)
		}
	}
}

// Each of its steps needs that much, and a collection needs all.
func TestWhatAnActorComesBackForStays(t *testing.T) {
	for _, c := range []struct {
		needs    int64
		every    time.Duration
		mostSlow int
	}{{200 * mib, 20 * time.Second, 15}, {512 * mib, time.Minute, 20}} {
		m, slow := newModel(), 0
		for range 100 {
			m.run(c.every, 0.01)
			before := m.MajorFaults
			if m.touch(c.needs); m.MajorFaults-before > mostCredit {
				slow++
			}
		}
		if slow > c.mostSlow || m.MajorFaults > int64(faultRate*100*c.every.Seconds()) {
			t.Errorf("%d of 100 uses of %d MiB were slow, with %d faults", slow, c.needs/mib, m.MajorFaults)
		}
		if m.run(time.Hour, 0.01); m.inMemory() > 80*mib {
			t.Errorf("it still has %d MiB long after", m.inMemory()/mib)
		}
	}
}

func TestAShortageTakesWhatAnActorHasComeBackFor(t *testing.T) {
	m := newModel()
	m.run(time.Minute, 0)
	m.touch(512 * mib)
	if m.run(time.Minute, 0); m.inMemory() < 128*mib {
		t.Fatal("its share has not grown")
	}
	m.host.Pressure = Short
	if m.run(20*time.Second, 0); m.inMemory() > 80*mib || m.order.Brake {
		t.Errorf("it has %d MiB, under %+v", m.inMemory()/mib, m.order)
	}
}

func TestOnlyAnActorThatGrowsOnACriticalHostIsSlowed(t *testing.T) {
	m := newModel()
	m.host.Pressure = Critical
	if m.run(10*time.Second, 1); m.order.Brake || m.Swapped != 0 {
		t.Fatalf("a steady actor has %d bytes in swap, under %+v", m.Swapped, m.order)
	}
	m.Private += 200 * mib
	if m.run(10*time.Second, 1); !m.order.Brake || m.Swapped == 0 {
		t.Errorf("one that has grown has %d bytes in swap, under %+v", m.Swapped, m.order)
	}
	m.host.Pressure = Short
	if m.run(period, 1); m.order.Brake {
		t.Error("it is still slowed")
	}
}

func TestCommandsAreSparedInAShortageUnlessTheirActorIsNearItsLimit(t *testing.T) {
	m := newModel()
	for _, c := range []struct {
		pressure Pressure
		size     int64
		want     bool
	}{{Ample, 100, false}, {Short, 100, true}, {Critical, 800, true}, {Critical, 1000, false}, {Ample, 100, false}} {
		m.host, m.Private = Host{Pressure: c.pressure}, c.size*mib
		if m.run(period, 1); m.order != (Order{Spare: c.want}) {
			t.Errorf("%+v: the order is %+v", c, m.order)
		}
	}
}

func TestPressureFallsLaterThanItRises(t *testing.T) {
	var p Pressure
	for i, c := range []struct {
		available int64
		want      Pressure
	}{{110, Ample}, {99, Short}, {110, Short}, {60, Short}, {49, Critical}, {60, Critical}, {80, Short}, {130, Ample}} {
		if p = p.next(c.available, 100); p != c.want {
			t.Errorf("step %d gave %d", i, p)
		}
	}
}
