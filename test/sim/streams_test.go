package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/base/tunnel"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A talker is a simulated actor that has one stream after another. The simulator decides when it runs, which cuts are committed and which is restored.
type talker struct {
	*stream
	id string
	// in is the instance that has last run.
	in *instance
	// cuts has how it stood when each manifest was made, whichever actor's that is.
	cuts []streamCut
	// released is the latest of those of whose commit an instance has heard.
	released int
	// doubles counts the restores that have come before the verdict on the last.
	doubles *int
}

type streamCut struct {
	of  *stream
	end *streamEnd
}

func numberOf(manifest format.Ref) int { n, _ := strconv.Atoi(manifest.Key); return n }

// connect begins another stream.
func (k *talker) connect() {
	k.stream = &stream{Rand: k.Rand, rules: k.rules, durable: k.durable, once: k.once, verdicts: k.verdicts}
}

func (k *talker) tick(s *Sim) error {
	if len(k.cuts) <= s.manifests {
		k.takeCut()
		k.cuts, k.cut = append(k.cuts, slices.Repeat([]streamCut{{k.stream, k.cut}}, s.manifests+1-len(k.cuts))...), nil
	}
	i := slices.IndexFunc(s.instances[k.id], (*instance).live)
	if i < 0 {
		return nil
	}
	if in := s.instances[k.id][i]; in != k.in {
		k.in = in
		return k.restore(numberOf(in.from))
	}
	if k.IntN(8) == 0 {
		k.in.worker.Checkpoint(k.id)
	}
	// It hears of some commits late, and of others never.
	if h, n := s.heads[k.id], numberOf(s.heads[k.id].manifest); k.IntN(4) == 0 && h.Epoch == k.in.epoch && n > k.released && k.cuts[n].of == k.stream {
		k.released = n
		k.acknowledge(k.cuts[n].end)
	}
	if k.IntN(16) == 0 && k.actor.vouched != nil {
		return k.judge()
	}
	return k.do(k.IntN(trafficSteps))
}

func (k *talker) restore(from int) error {
	switch c := k.cuts[from]; {
	case from < k.released: // A rollback keeps no connection.
		return errOver
	case c.of != k.stream && k.durable && len(k.passed) > 0:
		return errors.New("bytes have left on a stream that no generation holds")
	case c.of != k.stream:
		return errOver
	case k.actor.vouched != nil:
		*k.doubles++
	}
	k.head = k.cuts[from].end
	k.failOver()
	return nil
}

// talkThroughChaos returns the first violation.
func talkThroughChaos(t *testing.T, r rules, seeds uint64) (verdicts map[tunnel.Verdict]int, doubles int, violation error) {
	verdicts = map[tunnel.Verdict]int{}
	for seed := *firstSeed; seed < *firstSeed+seeds && violation == nil; seed++ {
		s := cluster(seed, 5, 9)
		for i, id := range slices.Sorted(maps.Keys(s.heads)) {
			k := &talker{id: id, doubles: &doubles}
			k.stream = &stream{Rand: rand.New(rand.NewPCG(seed, uint64(i))), rules: r, durable: i%3 == 1, once: i%3 == 2, verdicts: verdicts}
			var tick func()
			tick = func() {
				if err := k.tick(s); errors.Is(err, errOver) {
					k.connect()
				} else if err != nil && violation == nil {
					violation = fmt.Errorf("seed %d, %s at %v: %w", seed, id, s.now, err)
				}
				s.after(nil, 100*time.Millisecond, tick)
			}
			tick()
		}
		chaos(t, seed, s)
		if len(s.Violations) > 0 {
			t.Fatalf("seed %d: %s", seed, s.Violations)
		}
	}
	return verdicts, doubles, violation
}

func TestStreamsAreJudgedRightlyThroughAnyFaults(t *testing.T) {
	verdicts, doubles, err := talkThroughChaos(t, rules{}, max(*seeds/3, 1))
	if t.Log(verdicts, doubles); err != nil || len(verdicts) != 3 || doubles == 0 {
		t.Errorf("%v, after the verdicts %v and %d restores before a verdict", err, verdicts, doubles)
	}
}

func TestFaultsShowEachInequalityToBeNeeded(t *testing.T) {
	for name, flawed := range flaws {
		if flawed.blind == nil {
			continue
		}
		_, _, err := talkThroughChaos(t, flawed, 500)
		if t.Logf("without %q: %v", name, err); err == nil {
			t.Errorf("nothing goes wrong without %q", name)
		}
	}
}
