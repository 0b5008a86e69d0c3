package feed

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// Prefix begins the keys of all feeds. Workers cannot read it.
const Prefix = "control/feeds/"

const (
	tipPrefix = Prefix + "tips/"
	// A segment holds that many records.
	segment = 256
	// A feed keeps records for keepFor, and no more than keepMost.
	keepFor, keepMost = 35 * 24 * time.Hour, 1 << 25
)

// ErrCursor means that a feed does not have the records that follow a number.
var ErrCursor = errors.New("the cursor is out of range")

// A tip is the one object of a feed that changes. A record exists once a swap has put it here, and is later copied to a
// segment. So every leader, even one that has been replaced, writes the same bytes to a segment.
type tip struct {
	// Dropped records are no longer kept, and Deleted ones are gone from the store. Filed ones are in segments or dropped.
	Deleted uint64 `json:"deleted"`
	Dropped uint64 `json:"dropped"`
	Filed   uint64 `json:"filed"`
	// Settled counts the records before the oldest that is the last of an actor which still exists.
	Settled uint64   `json:"settled"`
	Recent  []Record `json:"recent"`
	// Taken has the keys of the notes of the last swap, which the index may still hold.
	Taken []string `json:"taken,omitempty"`
	// Recovery is the store's last, as of the last swap. Leaps are in order.
	Recovery string `json:"recovery,omitempty"`
	Leaps    []leap `json:"leaps,omitempty"`
	// Era is that of the last swap's [Standing].
	Era string `json:"era,omitempty"`

	// copies says that the feed's objects have those, and copyTag is the tag of this one's.
	copies        bool
	etag, copyTag string
	// salvaged says that it stands in for a stored one that is lost.
	salvaged bool
}

func (t tip) end() uint64 { return t.Filed + uint64(len(t.Recent)) }

// A log is one tenant's feed in the store. In this package the default tenant goes by its name.
type log struct {
	store  blob.Store
	tenant string
}

func (l log) tipKey() string { return tipPrefix + l.tenant }

func (l log) segmentPrefix() string { return Prefix + "segments/" + l.tenant + "/" }

// segmentKey names the segment with the record after a number.
func (l log) segmentKey(after uint64) string {
	return fmt.Sprint(l.segmentPrefix(), after/segment)
}

// get also returns the tag of an object that is damaged.
func (l log) get(ctx context.Context, key string, into any) (etag string, err error) {
	var data []byte
	if err := blob.Retry(ctx, 0, func(ctx context.Context) (err error) { data, etag, err = l.store.Get(ctx, key); return err }); err != nil {
		return "", err
	}
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(r)
	}
	if err = cmp.Or(err, json.Unmarshal(data, into)); err != nil {
		return etag, fmt.Errorf("%w: %s: %w", format.ErrCorrupt, key, err)
	}
	return etag, nil
}

func (l log) put(ctx context.Context, key string, value any, cond blob.Condition) (etag string, _ error) {
	var data bytes.Buffer
	w := gzip.NewWriter(&data)
	if err := errors.Join(json.NewEncoder(w).Encode(value), w.Close()); err != nil {
		return "", err
	}
	err := blob.Retry(ctx, data.Len(), func(ctx context.Context) (err error) {
		etag, err = l.store.Put(ctx, key, data.Bytes(), cond)
		return err
	})
	return etag, err
}

// page returns some of the records after a number, and none only at the end.
func (l log) page(ctx context.Context, t tip, after uint64) ([]Record, error) {
	if after >= t.Filed {
		return t.Recent[after-t.Filed:], nil
	}
	records, err := l.readSegment(ctx, l.segmentKey(after))
	if packstore.Lost(err) {
		records, err = l.readSegment(ctx, copyOf(l.segmentKey(after)))
	}
	if err != nil {
		return nil, err
	}
	return records[after%segment:], nil
}

func (l log) readSegment(ctx context.Context, key string) (records []Record, err error) {
	if _, err = l.get(ctx, key, &records); err == nil && len(records) != segment {
		err = fmt.Errorf("%w: %s has %d records", format.ErrCorrupt, key, len(records))
	}
	return records, err
}

// append swaps in t with more records. After an error that may still land.
func (l log) append(ctx context.Context, t tip, records []Record) error {
	if t.salvaged {
		if err := l.markGap(ctx, t); err != nil {
			return err
		}
	}
	for ; len(t.Recent) >= segment; t.Recent, t.Filed = t.Recent[segment:], t.Filed+segment {
		for _, key := range t.keys(l.segmentKey(t.Filed)) {
			if _, err := l.put(ctx, key, t.Recent[:segment], blob.Condition{}); err != nil {
				return err
			}
		}
	}
	t.Recent = slices.Concat(t.Recent, records)
	_, err := l.swap(ctx, l.tipKey(), t, t.etag)
	if err == nil && t.copies {
		_, err = l.swap(ctx, copyOf(l.tipKey()), t, t.copyTag)
	}
	return err
}

// trim deletes the segments that the stored tip t has dropped, and has it drop more. It does more than a batch can add.
func (l log) trim(ctx context.Context, t *tip, now time.Time) error {
	for ; t.Deleted < t.Dropped; t.Deleted += segment {
		for _, key := range t.keys(l.segmentKey(t.Deleted)) {
			if err := l.store.Delete(ctx, key); err != nil {
				return err
			}
		}
	}
	for ; t.Dropped+segment <= min(t.Filed, t.Settled, t.Deleted+2*maxBatch); t.Dropped += segment {
		oldest, err := l.page(ctx, *t, t.Dropped)
		if err != nil && !packstore.Lost(err) || err == nil && t.end()-t.Dropped <= keepMost && now.Sub(oldest[segment-1].Time) < keepFor {
			return err
		}
	}
	return nil
}

// End returns the cursor of a tenant's last record.
func End(ctx context.Context, store blob.Store, tenant string) (uint64, error) {
	t, err := log{store, tenant}.published(ctx, 0)
	return t.cursor(t.end()), err
}

// Read returns some of a tenant's records after a cursor, or after 0 the oldest that are kept. It returns none only at the end.
// Each has its cursor in the place of its Number. Recovery is that of [Source].
func Read(ctx context.Context, store blob.Store, tenant string, cursor uint64, recovery func(context.Context) (string, error)) ([]Record, error) {
	l := log{store, tenant}
	t, err := l.published(ctx, cursor)
	if err != nil {
		return nil, err
	}
	after := cmp.Or(t.number(cursor), t.Dropped)
	if after > t.end() { // A recovery may have taken its record back, and the leap comes only with the next.
		if last, err := recovery(ctx); err != nil || t.precedes(last) {
			return nil, err
		}
	}
	if after < t.Dropped || after > t.end() {
		return nil, fmt.Errorf("%w: use %d to %d, or 0 for the oldest record that is kept", ErrCursor, t.cursor(t.Dropped), t.cursor(t.end()))
	}
	records, err := l.page(ctx, t, after)
	for i := range records {
		records[i].Number = t.cursor(records[i].Number)
	}
	if !packstore.Lost(err) {
		return records, err
	}
	for packstore.Lost(err) {
		after += segment - after%segment
		_, err = l.page(ctx, t, after)
	}
	return nil, fmt.Errorf("%w: the store has lost the records up to %d, so go on after that", ErrCursor, t.cursor(after))
}
