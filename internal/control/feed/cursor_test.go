package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// The second recovery puts back the first one's backup again, and the third one from after the second.
func TestAReaderSkipsNoRecordAfterABackupIsPutBack(t *testing.T) {
	store, source, now := blobtest.NewMemory(), &leader{index: new([]*Note)}, time.Now()
	feed := log{store, "acme"}
	var serial int
	var cursor uint64
	writeAndRead := func(count int) {
		t.Helper()
		var notes []*Note
		for range count {
			serial++
			notes = append(notes, noteOf(serial, "a", Update))
		}
		now = now.Add(time.Minute)
		if _, err := (&writer{log: feed, source: source}).write(t.Context(), notes, now); err != nil {
			t.Fatal(err)
		}
		got, err := Read(t.Context(), store, "acme", cursor, source.Recovery)
		if err != nil || len(got) != count || got[0].By != notes[0].By || got[0].Number <= cursor || got[0].AfterGap != (count == 20) {
			t.Fatalf("after %d the reader gets %+v, %v", cursor, got, err)
		}
		if cursor, _ = End(t.Context(), store, "acme"); cursor != got[count-1].Number {
			t.Fatalf("the end is %d, and the last cursor %d", cursor, got[count-1].Number)
		}
	}
	var backup []byte
	for i := range 3 {
		if writeAndRead(3); i != 1 {
			backup, _, _ = store.Get(t.Context(), feed.tipKey())
		}
		writeAndRead(2)
		if _, err := store.Put(t.Context(), feed.tipKey(), backup, blob.Condition{}); err != nil {
			t.Fatal(err)
		}
		source.recovery = fmt.Sprint(i)
		if got, err := Read(t.Context(), store, "acme", cursor, source.Recovery); len(got) > 0 || err != nil {
			t.Fatalf("before the next record the reader gets %+v, %v", got, err)
		}
		writeAndRead(20)
	}
}
