package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/timers"
)

// A world is one worker, three controllers and a store on a network that delays, loses and reorders.
// The worker's clock is slow by almost the 1% that is allowed.
type world struct {
	rand   *rand.Rand
	now    time.Duration
	events timers.Queue[*func()]

	holder *Holder
	// deadlines is the fence: the latest that each lease was given, on the worker's clock.
	deadlines map[string]time.Duration
	record    Record
	voters    [3]*Voter
	boots     int
	grantor   *Grantor
	leader    int
	listed    []Owner
	ended     map[string]time.Duration

	// cut has until when nothing gets between two places.
	cut          map[[2]string]time.Duration
	stoppedUntil time.Duration
	// Until busyUntil the leader gets to no renewal, and until stalledUntil to nothing.
	busyUntil, stalledUntil time.Duration
	loss                    float64
	delay                   time.Duration
	// frozen adds up the time for which the worker could run nothing.
	frozen time.Duration
	// plant breaks the protocol, to show that the test can fail.
	plant string
	// restarts lets shake replace the worker's process, which leaves a bequest.
	restarts bool
	bequest  Bequest
}

func controller(i int) string { return fmt.Sprint("c", i) }

func newWorld(seed uint64) *world {
	w := &world{
		rand: rand.New(rand.NewPCG(seed, 0)), holder: NewHolder("w", Home{}), delay: 2 * time.Millisecond,
		deadlines: map[string]time.Duration{}, ended: map[string]time.Duration{}, cut: map[[2]string]time.Duration{},
	}
	w.holder.Shorten(DefaultTerm, 3)
	for i := range w.voters {
		w.reboot(i)
	}
	w.elect(0)
	return w
}

func (w *world) reboot(i int) {
	w.boots++
	boot := fmt.Sprint(w.boots)
	if w.plant == "same boot" {
		boot = "1"
	}
	w.voters[i] = NewVoter(w.now, controller(i), boot)
	if w.plant == "no vote before the boot" {
		w.voters[i].started = 0
	}
	if w.grantor != nil && i == w.leader {
		w.elect(w.rand.IntN(3))
	}
}

func (w *world) restart() {
	w.boots++
	w.holder = NewHolder(fmt.Sprint("w", w.boots), Home{})
	w.holder.Shorten(DefaultTerm, 3)
	if w.plant == "forgotten promise" {
		w.bequest.Voters = nil
	}
	w.holder.Inherit(w.slow(), w.bequest)
}

func (w *world) elect(i int) { w.leader, w.grantor = i, NewGrantor(w.now, w.listed) }

func (w *world) slow() time.Duration { return w.now - w.now/102 }

func (w *world) send(from, to string, arrive func()) {
	if w.now >= w.cut[[2]string{from, to}] && w.rand.Float64() >= w.loss {
		w.events.Set(&arrive, w.now+time.Duration(w.rand.Int64N(int64(w.delay))))
	}
}

// call serves a request at to, and passes what that returns back to from.
func (w *world) call(from, to string, serve func() func()) {
	w.send(from, to, func() { w.send(to, from, serve()) })
}

func (w *world) update(apply func(Record) (Record, bool)) (Record, bool) {
	next, write := apply(w.record)
	if write {
		w.record = next
	}
	return w.record, write
}

func (w *world) work() {
	holder := w.holder
	if b := holder.Bequest(); b.Lease != "" {
		w.bequest = b
	}
	for _, a := range holder.Tick(w.slow()) {
		answered := false
		done := func(v Verdict) func() {
			return func() {
				if !answered {
					answered = true
					holder.Done(a, v)
				}
			}
		}
		timeout := done(Failed)
		w.events.Set(&timeout, w.now+TTL)
		if a.Way != Controller {
			w.call("w", "store", func() func() {
				r, wrote := w.update(a.Apply)
				return done(a.Judge(r, wrote, nil))
			})
			continue
		}
		w.call("w", controller(w.leader), func() func() {
			if w.now < max(w.busyUntil, w.stalledUntil) {
				return func() {}
			}
			return done([]Verdict{Failed, Granted, Closed, Closed}[w.grantor.Renew(w.now, Owner{"w", a.Lease}, a.Seq)])
		})
	}
	if b, due := w.holder.Beat(w.slow()); due {
		if w.plant == "silent about the store" {
			b.Left = 0
		}
		for i := range w.voters {
			w.call("w", controller(i), func() func() {
				v := w.voters[i].Vote(w.now, "w", b)
				return func() { holder.Voted(w.slow(), b, i, v) }
			})
		}
	}
	lease, deadline := w.holder.Lease()
	w.deadlines[lease] = max(w.deadlines[lease], deadline)
}

func (w *world) lead() {
	g, self := w.grantor, controller(w.leader)
	checks, changes := g.Tick(w.now)
	for _, c := range checks {
		w.call(self, "store", func() func() {
			r, _ := w.update(c.Apply)
			return func() { g.Observe(w.now, c.Owner, r) }
		})
	}
	for _, c := range changes {
		w.listed = slices.DeleteFunc(w.listed, func(o Owner) bool { return o == c.Owner })
		if c.State == Listed {
			w.listed = append(w.listed, c.Owner)
		} else if _, known := w.ended[c.Owner.Lease]; c.State == Ended && !known {
			w.ended[c.Owner.Lease] = w.now
		}
	}
	if w.now%PollEvery != 0 {
		return
	}
	asked := w.now
	for _, p := range g.Polls(w.now, func(o Owner) (bool, bool) { return w.voters[w.leader].Hears(w.now, o) }) {
		for i := range w.voters {
			w.call(self, controller(i), func() func() {
				t := w.voters[i].Testify(w.now, p)
				if w.plant == "no seal" {
					w.voters[i].ballots[p.Owner].sealed = false
				}
				return func() { g.Testify(w.now, asked, t) }
			})
		}
	}
}

// run lets time pass, and fails once a lease that has ended may still run.
func (w *world) run(d time.Duration) error {
	const step = 10 * time.Millisecond
	for end := w.now + d; w.now < end; {
		w.now += step
		for f, ok := w.events.Pop(w.now); ok; f, ok = w.events.Pop(w.now) {
			(*f)()
		}
		if w.now >= w.stoppedUntil {
			w.work()
		}
		if w.now >= w.stalledUntil {
			w.lead()
		}
		alive := false
		for lease, deadline := range w.deadlines {
			_, ended := w.ended[lease]
			if ended && w.slow() < deadline {
				return fmt.Errorf("at %v lease %s has ended, and runs for another %v", w.now, lease, deadline-w.slow())
			}
			alive = alive || w.slow() < deadline
		}
		if !alive && w.now > time.Second {
			w.frozen += step
		}
	}
	return nil
}

func (w *world) part(d time.Duration, a string, others ...string) {
	for _, b := range others {
		w.cut[[2]string{a, b}], w.cut[[2]string{b, a}] = w.now+d, w.now+d
	}
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

var everyone = []string{"w", "store", "c0", "c1", "c2"}

// shake runs random faults. Outages of about a term, with reboots around their end, are the ones that find races.
func (w *world) shake() error {
	for range 6 {
		w.loss, w.delay = 0, 2*time.Millisecond
		if err := w.run(6 * time.Second); err != nil {
			return err
		}
		w.loss, w.delay = w.rand.Float64()/10, 1+w.upTo([]time.Duration{20, 20, 400}[w.rand.IntN(3)]*time.Millisecond)
		for _, other := range everyone {
			if w.rand.IntN(5) > 0 {
				w.part(time.Second+w.upTo([]time.Duration{1, 1, 4}[w.rand.IntN(3)]*time.Second), "w", other)
			}
		}
		for range 12 {
			if w.restarts && w.rand.IntN(6) == 0 {
				w.part(w.upTo(8*time.Second), "w", "store")
				w.restart()
			}
			switch w.rand.IntN(12) {
			case 0, 1, 2, 3:
				w.reboot(w.rand.IntN(3))
			case 4:
				w.elect(w.rand.IntN(3))
			case 5:
				w.cut[[2]string{everyone[w.rand.IntN(5)], everyone[w.rand.IntN(5)]}] = w.now + w.upTo(2*time.Second)
			case 6:
				w.part(w.upTo(3*time.Second), "w", everyone...)
			case 7:
				w.holder.Linger()
			}
			if err := w.run(w.upTo(600 * time.Millisecond)); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestAShortLeaseNeverRunsAfterItsEnd(t *testing.T) {
	ends := 0
	for seed := range uint64(600) {
		w := newWorld(seed)
		if err := w.shake(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		ends += len(w.ended)
	}
	if ends < 400 {
		t.Errorf("only %d leases ended", ends)
	}
}

func TestAnInheritedLeaseNeverRunsAfterItsEnd(t *testing.T) {
	caught := false
	for seed := range uint64(400) {
		w := newWorld(seed)
		w.restarts = true
		if err := w.shake(); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if !caught {
			w = newWorld(seed)
			w.restarts, w.plant = true, "forgotten promise"
			caught = w.shake() != nil
		}
	}
	if !caught {
		t.Error("no seed catches an heir that forgets the promise")
	}
}

func TestRestartsWithoutTheStoreFreezeNothing(t *testing.T) {
	for seed := range uint64(20) {
		w := settled(t, seed)
		w.part(30*time.Second, "store", everyone...)
		for range 8 {
			w.restart()
			w.stoppedUntil = w.now + 500*time.Millisecond
			if err := w.run(5 * time.Second); err != nil {
				t.Fatal(err)
			}
		}
		if lease, _ := w.holder.Lease(); w.frozen > 0 || lease == "" || w.holder.Inherited() {
			t.Errorf("seed %d: frozen for %v, and the lease is now %q", seed, w.frozen, lease)
		}
	}
}

func TestPlantedBugsInShortLeasesAreCaught(t *testing.T) {
	for _, plant := range []string{"same boot", "no vote before the boot", "silent about the store", "no seal"} {
		t.Run(plant, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(600) {
				w := newWorld(seed)
				if w.plant = plant; w.shake() != nil {
					t.Log("caught by seed", seed)
					return
				}
			}
			t.Error("no seed catches it")
		})
	}
}

func settled(t *testing.T, seed uint64) *world {
	w := newWorld(seed)
	if err := w.run(7*time.Second + w.upTo(time.Second)); err != nil {
		t.Fatal(err)
	}
	return w
}

func TestADeathIsCertainWithinTheTerm(t *testing.T) {
	for name, also := range map[string]func(*world){
		"alone":           func(*world) {},
		"with the leader": func(w *world) { w.part(time.Hour, "c0", everyone...); w.elect(1) },
	} {
		for seed := range uint64(50) {
			w := settled(t, seed)
			died := w.now
			w.stoppedUntil = timers.Never
			also(w)
			if err := w.run(TTL); err != nil {
				t.Fatal(err)
			}
			if took := w.ended["w.1"] - died; took < 0 || took > DefaultTerm+150*time.Millisecond {
				t.Errorf("%s, seed %d: the lease ended after %v", name, seed, took)
			}
		}
	}
}

func TestALiveWorkerIsNeitherFrozenNorFailedOver(t *testing.T) {
	const long = 30 * time.Second
	for name, fault := range map[string]func(*world){
		"a bad network":        func(w *world) { w.loss, w.delay = 0.01, 100*time.Millisecond },
		"no store":             func(w *world) { w.part(long, "store", everyone...) },
		"no controllers":       func(w *world) { w.part(long, "w", "c0", "c1", "c2") },
		"one controller":       func(w *world) { w.part(long, "w", "c1", "c2") },
		"a blip":               func(w *world) { w.part(time.Second, "w", everyone...) },
		"a follower and store": func(w *world) { w.part(long, "store", everyone...); w.part(long, "c1", everyone...) },
		"an election without the store": func(w *world) {
			w.part(long, "store", everyone...)
			w.part(long, "c0", everyone...)
			_ = w.run(2 * time.Second)
			w.elect(1)
		},
		"reboots without the store": func(w *world) {
			w.part(long, "store", everyone...)
			for i := range w.voters {
				w.reboot(i)
				_ = w.run(time.Second)
			}
		},
		"a planned restart": func(w *world) {
			w.holder.Linger()
			_ = w.run(50 * time.Millisecond) // It waits for the grant.
			w.stoppedUntil = w.now + 4*time.Second
		},
		"a replaced controller": func(w *world) { w.voters[1] = NewVoter(w.now, "another", "1") },
	} {
		for seed := range uint64(20) {
			w := settled(t, seed)
			fault(w)
			if err := w.run(long); err != nil {
				t.Fatal(err)
			}
			if _, ended := w.ended[w.holder.lease]; ended || w.frozen > 0 || len(w.ended) > 0 && name != "a replaced controller" {
				t.Errorf("%s, seed %d: frozen for %v, and ended: %v", name, seed, w.frozen, w.ended)
			}
		}
	}
}

func TestAWorkerThatCanGetNoGrantLosesItsActors(t *testing.T) {
	w := settled(t, 1)
	w.part(time.Hour, "w", "store", "c1", "c2")
	if err := w.run(2 * TTL); err != nil || len(w.ended) != 1 {
		t.Errorf("ended: %v, error: %v", w.ended, err)
	}
}

// The store refuses the worker meanwhile, as when a zone is lost with the leaders of both.
func TestABusyLeaderEndsNoLiveLease(t *testing.T) {
	const long = 12 * time.Second
	for name, fault := range map[string]func(*world){
		"busy":    func(w *world) { w.busyUntil = w.now + long },
		"new":     func(w *world) { w.part(time.Hour, "c0", everyone...); w.elect(1); w.busyUntil = w.now + long },
		"stalled": func(w *world) { w.part(long, "c0", everyone...); w.stalledUntil = w.now + long },
	} {
		for seed := range uint64(20) {
			w := settled(t, seed)
			w.part(long+time.Second, "w", "store")
			fault(w)
			if err := w.run(2 * long); err != nil || len(w.ended) > 0 {
				t.Errorf("%s, seed %d: ended: %v, error: %v", name, seed, w.ended, err)
				break
			}
		}
	}
}

func TestBeatsAloneKeepNoLeaseForEver(t *testing.T) {
	w := settled(t, 1)
	w.part(time.Hour, "w", "store")
	w.busyUntil = timers.Never
	if err := w.run(longestUnheard + time.Second); err != nil || len(w.ended) != 1 {
		t.Errorf("ended: %v, error: %v", w.ended, err)
	}
}

func TestANewLeaderLearnsSinceWhenAWorkerIsSilent(t *testing.T) {
	w := settled(t, 1)
	const election = 3 * time.Second
	w.stoppedUntil, w.stalledUntil = timers.Never, w.now+election+1
	_ = w.run(election)
	w.elect(1)
	_ = w.run(3 * PollEvery)
	if s := w.grantor.Silences(); len(s) != 1 || !s[0].Voted || s[0].For < election-doubtAfter(DefaultTerm) || s[0].For > election {
		t.Errorf("it has heard of %+v", s)
	}
}
