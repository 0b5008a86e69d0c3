package wire

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// then returns records followed by those of a worker whose clock shows second. A digit is the mark of that epoch.
func then(records []outlog.Record, second int64, letters string) []outlog.Record {
	records = records[:len(records):len(records)]
	for _, letter := range letters {
		at := int64(len(records)) * 100
		r := outlog.Record{Offset: at, Next: at + 100, Time: time.Unix(second, at), Stream: outlog.Stdout, Data: []byte{byte(letter)}}
		if letter <= '9' {
			r.Stream, r.Data = outlog.System, []byte("restored generation 7 on w, epoch "+string(letter)+"\n")
		}
		records = append(records, r)
	}
	return records
}

func logOf(records []outlog.Record) Log {
	return func(_ bool, each func(outlog.Record) error) (err error) {
		for i := 0; i < len(records) && err == nil; i++ {
			err = each(records[i])
		}
		return err
	}
}

// hear returns a letter for each record that is sent, and ! for a notice.
func hear(t *testing.T, records []outlog.Record, after *v1.Cursor) (heard string, _ *v1.Cursor) {
	err := logOf(records).Send(outlog.LogSpace, after, false, false, func(r *v1.Record) error {
		text := strings.TrimSpace(string(r.Data))
		if after = r.Cursor; strings.HasPrefix(text, "rolled back") {
			text = "!"
		}
		heard += text[len(text)-1:]
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return heard, after
}

func TestAReaderGoesOnWhateverTheWorkersClocksShow(t *testing.T) {
	for _, skew := range []int64{100, -100} {
		saved := then(then(nil, 1000, "ab"), 1000+skew, "2c")
		fork := then(then(nil, 1000, "a5b"), 1000+skew, "1c")
		for name, try := range map[string]struct {
			had, now []outlog.Record
			want     string
		}{
			"a move":                 {saved, then(saved, 1000+2*skew, "3d"), "3d"},
			"a failover":             {then(saved, 1000+skew, "defgh"), then(saved, 1000+2*skew, "3x"), "!3x"},
			"a failover and a move":  {then(saved, 1000+skew, "defgh"), then(then(saved, 1000+2*skew, "3x"), 1000+3*skew, "4yzzz"), "!3x4yzzz"},
			"a rollback":             {saved, then(saved[:1], 1000+2*skew, "3x"), "!3x"},
			"a roll forward":         {then(saved, 1000+2*skew, "3wxyz"), then(then(saved, 1000+skew, "de"), 1000+3*skew, "4f"), "!de4f"},
			"one to a longer log":    {then(saved, 1000+2*skew, "3x"), then(then(saved, 1000+skew, "def"), 1000+3*skew, "4"), "!def4"},
			"one past a move":        {then(then(saved, 1000+2*skew, "3w"), 1000+3*skew, "4xy"), then(then(saved, 1000+skew, "def"), 1000+4*skew, "5"), "!def5"},
			"one to an older branch": {then(saved, 1000+3*skew, "4wx"), then(then(saved[:3], 1000+2*skew, "3de"), 1000+4*skew, "5"), "!3de5"},
			"one past many moves":    {then(saved, 1000+2*skew, "34567x"), then(then(saved, 1000+skew, "de"), 1000+3*skew, "8"), "!ab2cde8"},
			"a second failover":      {then(saved, 1000+2*skew, "3wx"), then(saved, 1000+3*skew, "4y"), "!4y"},
			"the store lacks a move": {then(saved, 1000+2*skew, "3x"), saved, ""},
			"the store lacks many":   {then(saved, 1000+2*skew, "34567x"), saved, ""},
			"the store is behind":    {then(saved, 1000+skew, "de"), saved, ""},
			"a fork's failover":      {then(fork, 1000+skew, "defg"), then(fork, 1000+2*skew, "2x"), "!2x"},
		} {
			_, cursor := hear(t, try.had, nil)
			if got, _ := hear(t, try.now, cursor); got != try.want {
				t.Errorf("%s, with each clock %d s ahead: heard %q, not %q", name, skew, got, try.want)
			}
		}
	}
}

func TestAReaderWhosePlaceIsInAPagesUnusedEndGetsTheOtherBranch(t *testing.T) {
	_, cursor := hear(t, then(nil, 2000, "2wx"), nil)
	now := then(then(nil, 1000, "abc"), 3000, "3")
	for i := 2; i < len(now); i++ {
		now[i].Offset += 4096 - 200
		now[i].Next += 4096 - 200
	}
	if got, _ := hear(t, now, cursor); got != "!abc3" {
		t.Errorf("heard %q, not %q", got, "!abc3")
	}
}

func TestAReaderGetsTheOtherBranchIfThePartingIsNoLongerKept(t *testing.T) {
	for _, skew := range []int64{100, -100} {
		common := then(nil, 1000, "a")
		first, second := then(common, 1000, "bcdefg"), then(common, 1000+skew, "2vwxy")
		moved := then(second[:4], 1000-skew, "3xy")
		for name, try := range map[string]struct {
			had, now []outlog.Record
			want     string
		}{
			"a roll forward":         {second, then(first, 1000, "3"), "!defg3"},
			"one to a shorter log":   {second, then(first[:4], 1000, "3"), "!d3"},
			"one past a move":        {then(then(common, 1200, "2vw"), 1000+skew, "3x"), then(first, 1000, "4"), "!defg4"},
			"a failover":             {second, then(second[:4], 1000-skew, "3z"), "!3z"},
			"one after a move":       {moved, then(moved[:6], 1000, "4z"), "!4z"},
			"one that keeps nothing": {second, then(second[:3], 1000-skew, "3z"), "!3z"},
			"the store is behind":    {second, second[:5], ""},
			"the store lacks a move": {moved, moved[:4], ""},
		} {
			_, cursor := hear(t, try.had, nil)
			if got, _ := hear(t, try.now[3:], cursor); got != try.want {
				t.Errorf("%s, with a clock %d s ahead: heard %q, not %q", name, skew, got, try.want)
			}
		}
	}
}

func TestAReaderThatHasHadNoMarkGetsTheOtherBranch(t *testing.T) {
	common := then(nil, 1000, "a")
	_, cursor := hear(t, then(common, 2000, "2vwxy")[3:], nil)
	if got, _ := hear(t, then(then(common, 1000, "bcdefg"), 3000, "3")[3:], cursor); got != "!defg3" {
		t.Errorf("heard %q, not %q", got, "!defg3")
	}
}

// An actor prints, and is restored to any of its earlier states. Its log keeps the newest records, and a reader comes back now and then.
func TestAReaderLacksNoLineThroughRandomRestores(t *testing.T) { restoreAtRandom(t, 600, false) }

func TestAReaderLacksNoLineThroughRollbacksOnSkewedClocks(t *testing.T) {
	restoreAtRandom(t, 3000, true)
}

func restoreAtRandom(t *testing.T, seeds uint64, skewed bool) {
	for seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 0)) //nolint:gosec // The runs are to be the same each time.
		keeps, forward := 4+random.IntN(20), seed%2 == 0
		var log []outlog.Record
		var states [][]outlog.Record
		var cursor *v1.Cursor
		had, epoch := map[int64]int64{}, 1 // the time of the record that the reader has at each offset
		from := int64(-1)                  // what lies before this was no longer kept when the reader came
		linked := true                     // The reader has had the oldest record each time, so no failover may repeat any.
		skew := 0
		write := func(step int, stream outlog.Stream, data string) {
			at := int64(len(log)) * 4096
			log = append(slices.Clip(log), outlog.Record{Offset: at, Next: at + 4096, Time: time.Unix(int64(1+step+skew), at+int64(skew)), Stream: stream, Data: []byte(data)})
		}
		for step := range 40 {
			switch random.IntN(4) {
			case 0:
				if len(states) > 0 && forward {
					log = states[random.IntN(len(states))]
				} else if len(states) > 0 {
					log = states[len(states)-1]
				}
				if epoch++; skewed && forward {
					skew = random.IntN(40)
				}
				write(step, outlog.System, fmt.Sprint("restored generation 7 on w, epoch ", epoch))
			case 1:
				states = append(states, log)
			default:
				for range random.IntN(8) {
					write(step, outlog.Stdout, "x")
				}
			}
			kept := log[max(0, len(log)-keeps):]
			if len(kept) == 0 || random.IntN(3) == 0 {
				continue
			}
			if from < 0 {
				from = kept[0].Offset
			} else if had[kept[0].Offset] != kept[0].Time.UnixNano() {
				from, linked = max(from, kept[0].Offset), false
			}
			err := logOf(kept).Send(outlog.LogSpace, cursor, forward && skewed, false, func(r *v1.Record) error {
				if cursor = r.Cursor; !bytes.HasPrefix(r.Data, []byte("skipped")) && !bytes.HasPrefix(r.Data, []byte("rolled back")) {
					at := cursor.Offset - 4096
					if had[at] == cursor.UnixNanos && !forward && linked {
						t.Fatalf("seed %d, step %d: the record at %d came twice", seed, step, at)
					}
					maps.DeleteFunc(had, func(offset, _ int64) bool { return offset > at }) // They were undone.
					had[at] = cursor.UnixNanos
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			for _, r := range kept {
				if r.Offset >= from && had[r.Offset] != r.Time.UnixNano() {
					t.Fatalf("seed %d, step %d: the reader lacks the record at %d", seed, step, r.Offset)
				}
			}
		}
	}
}
