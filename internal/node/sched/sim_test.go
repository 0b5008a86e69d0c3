package sched

import (
	"container/heap"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

// A load is what a program's checkpoints were seen to store.
type load struct {
	Name string
	Pace string
	// First is the bytes of its first checkpoint, and Curve has those of later ones by the seconds since the last.
	First float64
	Curve [][2]float64
}

func recordedLoads(t testing.TB) map[string][]load {
	data, err := os.ReadFile("testdata/loads.json")
	var loads []load
	if err == nil {
		err = json.Unmarshal(data, &loads)
	}
	if err != nil {
		t.Fatal(err)
	}
	byPace := map[string][]load{}
	for _, l := range loads {
		byPace[l.Pace] = append(byPace[l.Pace], l)
	}
	return byPace
}

// after returns the bytes that change in so long, between the recorded points and along the last two.
func (l load) after(d time.Duration) float64 {
	from, to := [2]float64{}, l.Curve[0]
	for _, next := range l.Curve[1:] {
		if d.Seconds() > to[0] {
			from, to = to, next
		}
	}
	return min(from[1]+max(0, to[1]-from[1])*(d.Seconds()-from[0])/(to[0]-from[0]), l.First)
}

// A world is a worker and its way to the store, on a clock of its own. The plan and the window are those that ship.
type world struct {
	*rand.Rand
	plan   *Plan
	window *Window
	now    time.Time
	events events
	serial int
	// stepAt is when the plan has asked to be called.
	stepAt time.Time

	// The link carries rate bytes a second, first come first served, and the store then takes latency.
	rate    float64
	latency time.Duration
	free    time.Time
	down    bool
	// cutTime is what a cut takes before its bytes.
	cutTime time.Duration

	programs []*program
	// sent has the bytes of each second, and cutters and large the most cuts of each sort at once.
	sent                  map[int64]float64
	cutters, large        gauge
	compactions, timeouts int
	compacting, loading   gauge
}

type gauge struct{ now, most int }

func (g *gauge) add(n int) { g.now += n; g.most = max(g.most, g.now) }

type event struct {
	at     time.Time
	serial int
	do     func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].serial < e[j].serial
}
func (e *events) Push(x any) { *e = append(*e, x.(event)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

var epoch = time.Unix(1e9, 0)

func newWorld(seed uint64, c Config) *world {
	return &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), plan: NewPlan(epoch, c), window: NewUploads(), now: epoch,
		rate: 1e9, latency: 10 * time.Millisecond, cutTime: 15 * time.Millisecond, sent: map[int64]float64{},
	}
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, event{w.now.Add(d), w.serial, do})
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func (w *world) run(d time.Duration) {
	end := w.now.Add(d)
	for len(w.events) > 0 && !w.events[0].at.After(end) {
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
	}
	w.now = end
}

// step follows each thing that the plan is told, as in [Scheduler].
func (w *world) step() {
	jobs, again := w.plan.Step(w.now, w.window.Uplink())
	for _, job := range jobs {
		w.after(0, func() { job.Actor.Grant(job) })
	}
	if !again.IsZero() && !again.Equal(w.stepAt) {
		w.stepAt = again
		w.after(again.Sub(w.now), func() {
			if w.now.Equal(w.stepAt) {
				w.step()
			}
		})
	}
}

// transfer moves one pack, and reports whether it arrived in time.
func (w *world) transfer(rank ranker, size int, done func(ok bool)) {
	t := &Transfer{Size: size}
	rank(t)
	t.Start = func() {
		limit := w.window.Grace() + 1500*time.Millisecond + seconds(float64(size)/(4<<20))
		start := w.now
		if w.free.After(start) {
			start = w.free
		}
		passed := start.Add(seconds(float64(size) / w.rate))
		took := passed.Sub(w.now) + w.latency
		ok := took < limit && !w.down
		if ok {
			w.free = passed
			w.sent[passed.Unix()] += float64(size)
		} else {
			took = limit
			w.timeouts++
		}
		w.after(took, func() {
			w.window.Done(t, took, !ok)
			w.pump()
			done(ok)
		})
	}
	w.window.Add(t)
	w.pump()
}

func (w *world) pump() {
	for t := w.window.Next(); t != nil; t = w.window.Next() {
		t.Start()
	}
}

// upload sends bytes as a packer does: eight packs at once, each tried six times.
func (w *world) upload(bytes int, rank ranker, done func(ok bool)) {
	flying, failed := 0, false
	var more func()
	var try func(size, attempt int)
	try = func(size, attempt int) {
		w.transfer(rank, size, func(ok bool) {
			if !ok && attempt < 6 && !failed {
				try(size, attempt+1)
				return
			}
			flying, failed = flying-1, failed || !ok
			more()
		})
	}
	more = func() {
		for bytes > 0 && flying < 8 && !failed {
			size := min(bytes, w.window.PackSize())
			bytes, flying = bytes-size, flying+1
			try(size, 1)
		}
		if flying == 0 {
			done(!failed)
		}
	}
	more()
}

// A program is one actor, as its instance would run it.
type program struct {
	*world
	load
	actor *Actor
	// started is when it began, held the instant that its last commit holds, and firstSaved when the first one landed.
	started, held, firstSaved time.Time
	// burst is bytes that it has changed beyond its load. While it is asleep it changes none.
	burst float64
	// growth is the part of those that makes it larger.
	growth         float64
	asleep, broken bool
	// wasteful has it ask for a compaction after each commit.
	wasteful bool
	// asked has the times of the requests that wait.
	asked []time.Time

	cuts, failures int
	// ages has its age just before each commit, and answers the time that each request took.
	ages, answers []time.Duration
}

func (w *world) start(l load, terms Terms) *program {
	terms.Phase = w.Float64()
	p := &program{world: w, load: l, actor: w.plan.Join(w.now, terms), started: w.now, held: w.now, burst: l.First, growth: l.First}
	p.actor.Grant = p.grant
	w.programs = append(w.programs, p)
	w.step()
	return p
}

var automatic = Terms{Interval: 5 * time.Second, Sooner: true}

// startMix starts so many idle, typical and hot programs, drawn from the recorded ones.
func (w *world) startMix(t testing.TB, idle, typical, hot int) {
	loads := recordedLoads(t)
	for _, group := range []struct {
		pace  string
		count int
	}{{"idle", idle}, {"typical", typical}, {"hot", hot}} {
		for i := range group.count {
			w.start(loads[group.pace][i%len(loads[group.pace])], automatic)
		}
	}
}

func (p *program) dirty() float64 {
	if p.asleep {
		return p.burst
	}
	return p.burst + p.load.after(p.now.Sub(p.held))
}

func (p *program) ask() {
	p.asked = append(p.asked, p.now)
	p.plan.Ask(p.actor)
	p.step()
}

// end has each program use a whole processor, so that even a small one deserves the shortest period.
func (p *program) end(o Outcome) {
	o.Used = p.now.Sub(p.started)
	p.plan.End(p.now, p.actor, o)
	p.step()
}

func (p *program) grant(job Job) {
	switch {
	case job.Kind == Load:
		p.loading.add(1)
		p.world.after(time.Second, func() { p.loading.add(-1); p.plan.Finish(p.actor, Load, 0); p.step() })
	case job.Kind == Compact:
		const moved = 16 << 20
		p.compacting.add(1)
		p.upload(moved, func(t *Transfer) { t.Rank = Background }, func(bool) {
			p.compacting.add(-1)
			p.compactions++
			p.plan.Finish(p.actor, Compact, moved)
			p.step()
		})
	case !p.plan.Begin(p.actor, uint64(p.growth)):
		p.step()
	case len(p.asked) == 0 && p.dirty() == 0:
		p.held = p.now
		p.end(Outcome{Unchanged: true})
	case len(p.asked) == 0 && job.Limit > 0 && p.dirty() >= float64(job.Limit):
		p.end(Outcome{})
	default:
		p.cut(func() {})
	}
}

// cut takes a checkpoint that has begun.
func (p *program) cut(done func()) {
	at, asked, size := p.now, p.asked, uint64(1+p.dirty()*(0.9+0.2*p.Float64()))
	burst, grown, heavy := p.burst, uint64(p.growth), 0
	if size > 64<<20 {
		heavy = 1
	}
	p.asked, p.cuts, p.growth = nil, p.cuts+1, 0
	finish := func(ok bool) {
		if p.large.add(-heavy); ok {
			p.commit(at, asked, burst)
		} else {
			p.failures++
		}
		if p.wasteful {
			p.plan.Want(p.now, p.actor, Compact)
		}
		p.end(Outcome{Committed: ok, Failed: !ok, Stored: size, Grown: grown, Pause: p.cutTime / 3, Faults: time.Duration(size) * 3 / 4})
		done()
	}
	p.cutters.add(1 - heavy)
	p.large.add(heavy)
	p.world.after(p.cutTime+seconds(float64(size)/1e9), func() {
		if p.cutters.add(heavy - 1); p.broken {
			finish(false)
			return
		}
		p.plan.Captured(p.now, p.actor, size)
		p.step()
		p.upload(int(size), func(t *Transfer) { t.Rank = p.plan.Send(p.actor, t.Size) }, func(ok bool) {
			p.world.after(p.latency, func() { finish(ok) })
		})
	})
}

func (p *program) commit(at time.Time, asked []time.Time, burst float64) {
	if p.firstSaved.IsZero() {
		p.firstSaved = p.now
	}
	p.ages, p.held, p.burst = append(p.ages, p.now.Sub(p.held)), at, p.burst-burst
	for _, since := range asked {
		p.answers = append(p.answers, p.now.Sub(since))
	}
}

// forget starts the measuring afresh.
func (w *world) forget() {
	clear(w.sent)
	w.cutters.most, w.large.most, w.compactions, w.timeouts = 0, 0, 0, 0
	for _, p := range w.programs {
		p.ages, p.answers, p.cuts = nil, nil, 0
	}
}

// oldest returns the greatest age that the program has had.
func (p *program) oldest() time.Duration { return slices.Max(append(p.ages, p.now.Sub(p.held))) }

// oldestOf is oldest for all programs of some paces.
func (w *world) oldestOf(paces ...string) (age time.Duration) {
	for _, p := range w.programs {
		if slices.Contains(paces, p.Pace) {
			age = max(age, p.oldest())
		}
	}
	return age
}

// spent returns the bytes a second over a period that has just ended.
func (w *world) spent(period time.Duration) (rate float64) {
	for s := w.now.Add(-period).Unix(); s < w.now.Unix(); s++ {
		rate += w.sent[s] / period.Seconds()
	}
	return rate
}

func (w *world) String() string {
	return fmt.Sprintf("oldest idle %v, typical %v, hot %v; %.0f MB/s in the last two minutes", w.oldestOf("idle").Round(time.Millisecond),
		w.oldestOf("typical").Round(time.Millisecond), w.oldestOf("hot").Round(time.Millisecond), w.spent(2*time.Minute)/1e6)
}
