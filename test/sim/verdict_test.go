package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

// A streamEnd is an actor with its worker's part of one stream. A cut is a copy of it.
type streamEnd struct {
	// output has a fresh random number for each byte, so that no two histories agree by chance.
	output      []uint64
	kept, read  uint64
	vouched     *uint64
	sent, floor uint64 // What it has put in frames, and how much of that a commit has released.
}

type frame struct {
	epoch, offset, value uint64
	cover                bool
}

// A stream is one connection through any number of failovers.
type stream struct {
	*rand.Rand
	rules
	durable, once bool

	epoch     uint64
	actor     streamEnd
	cut, head *streamEnd
	// unacknowledged says that the worker has yet to hear of the head.
	unacknowledged bool
	frames         []frame

	// These are the anchor's, which hears only one epoch. Each byte of input says how much output the far end had seen.
	heard          uint64
	passed, input  []uint64
	retained, used uint64
	offered        uint64
	history        tunnel.History
	verdicts       map[tunnel.Verdict]int
}

// rules are what ships, or that with one flaw.
type rules struct {
	blind                             func(*tunnel.Claim, *tunnel.Standing)
	vouchesAnew, trustsCuts, unfenced bool
}

var errOver = errors.New("the stream has been reset")

// Of the 100 steps, the first trafficSteps only move bytes.
const trafficSteps = 59

// do takes a step, and checks the stream.
func (w *stream) do(n int) error {
	err := w.step(n)
	if err == nil && w.actor.vouched == nil && !w.agrees() {
		err = errors.New("two histories are spliced")
	}
	return err
}

func (w *stream) step(n int) error {
	a := &w.actor
	switch {
	case n < 6:
		a.output = append(slices.Clip(a.output), w.Uint64())
	case n < 14:
		w.input = append(w.input, uint64(len(w.passed)))
	case n < 26 && a.vouched == nil && a.sent < uint64(len(a.output)) && (!w.durable || a.sent < a.floor):
		w.frames = append(w.frames, frame{epoch: w.epoch, offset: a.sent, value: a.output[a.sent]})
		a.sent++
	case n < 26:
	case n < 42:
		w.hearFrame()
	case n < 46 && a.vouched == nil:
		a.kept = min(a.sent, uint64(len(w.passed)))
	case n < 58:
		return w.offer()
	case n < trafficSteps && !w.durable: // The anchor needs room.
		w.retained = max(w.retained, a.read)
	case n < 70:
		w.takeCut()
	case n < 80 && w.cut != nil:
		w.head, w.cut, w.unacknowledged = w.cut, nil, true
	case n < 88 && w.unacknowledged:
		w.acknowledge(w.head)
	case n < 88:
	case n < 92:
		w.failOver()
	case a.vouched != nil:
		return w.judge()
	}
	return nil
}

// hearFrame may hear one that a dead instance has sent.
func (w *stream) hearFrame() {
	if len(w.frames) == 0 {
		return
	}
	switch f := w.frames[0]; {
	case f.epoch != w.heard && !w.unfenced:
	case f.cover:
		w.retained = max(w.retained, f.offset)
	case f.offset == uint64(len(w.passed)):
		w.history.Leaving(f.offset, w.offered)
		w.passed = append(w.passed, f.value)
	}
	w.frames = w.frames[1:]
}

func (w *stream) offer() error {
	a := &w.actor
	switch {
	case a.vouched != nil || a.read == uint64(len(w.input)):
		return nil
	case a.read < w.retained:
		return errors.New("input is missing")
	case w.once && a.read < w.used:
		return errors.New("a request has arrived twice")
	}
	a.read++
	w.offered, w.used = max(w.offered, a.read), max(w.used, a.read)
	return nil
}

func (w *stream) takeCut() {
	c := w.actor
	written := uint64(len(c.output))
	if !w.durable {
		c.kept = written
	}
	if c.vouched == nil || w.vouchesAnew {
		c.vouched = &written
	}
	if w.cut = &c; w.trustsCuts {
		w.acknowledge(w.cut)
	}
}

func (w *stream) acknowledge(c *streamEnd) {
	w.actor.floor, w.unacknowledged = *c.vouched, false
	if w.actor.vouched == nil {
		w.frames = append(w.frames, frame{epoch: w.epoch, offset: c.read, cover: true})
	}
}

func (w *stream) failOver() {
	if w.cut != nil && w.IntN(2) == 0 { // Its commit lands although the worker has died.
		w.head = w.cut
	}
	w.actor, w.cut, w.unacknowledged = *w.head, nil, false
	w.actor.floor = *w.actor.vouched
	w.epoch++
}

func (w *stream) judge() error {
	a, passed := &w.actor, uint64(len(w.passed))
	claim := tunnel.Claim{Kept: a.kept, Written: *a.vouched, Read: a.read, Once: w.once}
	standing := tunnel.Standing{Passed: passed, Retained: w.retained, Offered: w.offered}
	if w.blind != nil {
		w.blind(&claim, &standing)
	}
	verdict := tunnel.Judge(claim, standing)
	if w.verdicts[verdict]++; verdict == tunnel.Continue {
		if a.vouched, a.sent, w.heard = nil, passed, w.epoch; passed < a.kept {
			return errors.New("output is missing")
		}
		return nil
	}
	// A cut that was taken before a verdict may vouch for less than it holds.
	if w.durable || *a.vouched == uint64(len(w.head.output)) && w.agrees() && a.kept <= passed && w.retained <= a.read && (!w.once || a.read == w.used) {
		return fmt.Errorf("it could have continued, and got %v", verdict)
	}
	if verdict == tunnel.Salvage && passed > claim.Written && slices.ContainsFunc(w.input[:w.history.Before(claim.Written)], func(seen uint64) bool { return seen > claim.Written }) {
		return errors.New("the answer to a dead instance is salvaged")
	}
	return errOver
}

// agrees reports whether the far end has seen a prefix of what the actor has written.
func (w *stream) agrees() bool {
	return len(w.passed) <= len(w.actor.output) && slices.Equal(w.passed, w.actor.output[:len(w.passed)])
}

// simulate returns the first violation in many seeded runs, and counts their verdicts.
func simulate(r rules) (verdicts map[tunnel.Verdict]int, _ error) {
	verdicts = map[tunnel.Verdict]int{}
	for seed := range uint64(9000) {
		w := stream{
			Rand: rand.New(rand.NewPCG(seed, 0)), rules: r, durable: seed%3 == 1, once: seed%3 == 2,
			head: &streamEnd{vouched: new(uint64)}, verdicts: verdicts,
		}
		for range 1000 {
			err := w.do(w.IntN(100))
			if errors.Is(err, errOver) {
				break
			} else if err != nil {
				return verdicts, fmt.Errorf("seed %d, epoch %d: %w", seed, w.epoch, err)
			}
		}
	}
	return verdicts, nil
}

func TestAStreamContinuesExactlyIfThatIsSafe(t *testing.T) {
	verdicts, err := simulate(rules{})
	if t.Log(verdicts); err != nil || len(verdicts) != 3 {
		t.Errorf("%v, after the verdicts %v", err, verdicts)
	}
}

var flaws = map[string]rules{
	"Kept ≤ Passed":                 {blind: func(c *tunnel.Claim, _ *tunnel.Standing) { c.Kept = 0 }},
	"Passed ≤ Written":              {blind: func(c *tunnel.Claim, _ *tunnel.Standing) { c.Written = math.MaxUint64 }},
	"Retained ≤ Read":               {blind: func(_ *tunnel.Claim, s *tunnel.Standing) { s.Retained = 0 }},
	"Offered ≤ Read":                {blind: func(_ *tunnel.Claim, s *tunnel.Standing) { s.Offered = 0 }},
	"cuts keep an inherited claim":  {vouchesAnew: true},
	"only a commit covers":          {trustsCuts: true},
	"earlier instances are unheard": {unfenced: true},
}

func TestEachPartOfTheRuleIsNeeded(t *testing.T) {
	for name, flawed := range flaws {
		_, err := simulate(flawed)
		if t.Logf("without %q: %v", name, err); err == nil {
			t.Errorf("nothing goes wrong without %q", name)
		}
	}
}
