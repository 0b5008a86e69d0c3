package wire

import (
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

// hear returns a letter for each record that is sent, and ! for a notice.
func hear(t *testing.T, records []outlog.Record, after *v1.Cursor) (heard string, _ *v1.Cursor) {
	log := Log(func(_ bool, each func(outlog.Record) error) (err error) {
		for i := 0; i < len(records) && err == nil; i++ {
			err = each(records[i])
		}
		return err
	})
	err := log.Send(outlog.LogSpace, after, false, func(r *v1.Record) error {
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
