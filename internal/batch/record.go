package batch

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/stet-run/stet/internal/blob"
)

// A place is where a pack lies in a bundle.
type place struct {
	Bundle       string
	Offset, Size int64
}

// An entry is one value of a head. Its map is never modified.
type entry struct {
	// Grant is unique to the envelope that gave the head to a session.
	Grant  string
	Head   json.RawMessage
	Places map[string]place
}

// An envelope stands in a head's object. Its entry holds until the session's record has one of the same grant.
type envelope struct {
	Session string
	Entry   entry
}

// A record is the one mutable object of a session. Once sealed it never changes, and it is never deleted.
type record struct {
	Batch   uint64
	Sealed  bool
	Entries map[string]entry
}

var (
	encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	decoder, _ = zstd.NewReader(nil)
)

func encode(v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		panic(err) // A head is JSON.
	}
	return encoder.EncodeAll(data, nil)
}

func decode(data []byte, v any) error {
	data, err := decoder.DecodeAll(data, nil)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, v)
}

// encode gives a head that owes nothing to this package its plain form.
func (e envelope) encode() []byte {
	if e.Session == "" && len(e.Entry.Places) == 0 {
		return e.Entry.Head
	}
	return encode(e)
}

func tagOf(head []byte) string { return fmt.Sprintf("%.16x", sha256.Sum256(head)) }

// A view is a head as it was at some instant of a call to resolve. Without one, Head is nil.
type view struct {
	entry
	etag string // of the head's own object
	open string // the session that can still change it, if any
}

func (s *Store) resolve(ctx context.Context, id string) (v view, err error) {
	for {
		data, etag, err := s.Store.Get(ctx, headPrefix+id)
		if errors.Is(err, blob.ErrNotFound) {
			return view{}, nil
		} else if err != nil {
			return view{}, err
		}
		if etag == v.etag { // The record was silent because it has no entry yet, not because it has dropped it.
			break
		}
		e := envelope{Entry: entry{Head: data}}
		if !bytes.HasPrefix(data, []byte("{")) {
			e = envelope{}
			if err := decode(data, &e); err != nil {
				return view{}, fmt.Errorf("head of %s: %w", id, err)
			}
		}
		if v = (view{entry: e.Entry, etag: etag}); e.Session == "" {
			break
		}
		r, _, err := s.readRecord(ctx, e.Session)
		if err != nil {
			return view{}, err
		}
		if !r.Sealed {
			v.open = e.Session
		}
		if newer := r.Entries[id]; newer.Grant == v.Grant {
			v.entry = newer
			break
		}
	}
	a := s.actor(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	a.places = v.Places
	return v, nil
}

func (s *Store) readRecord(ctx context.Context, session string) (r record, etag string, err error) {
	data, etag, err := s.Store.Get(ctx, recordPrefix+session)
	if errors.Is(err, blob.ErrNotFound) {
		return r, "", nil
	} else if err == nil {
		err = decode(data, &r)
	}
	return r, etag, err
}

// seal ends a session.
func (s *Store) seal(ctx context.Context, session string) error {
	for {
		r, etag, err := s.readRecord(ctx, session)
		if err != nil || r.Sealed {
			return err
		}
		r.Sealed = true
		if _, err = s.Store.Put(ctx, recordPrefix+session, encode(r), blob.Condition{ETag: etag, Absent: etag == ""}); !errors.Is(err, blob.ErrPrecondition) {
			return err
		}
	}
}

// Collect deletes the bundles in which no head has a pack. It reads every head.
func (s *Store) Collect(ctx context.Context) error {
	// A bundle is settled once its batch has landed or cannot, and from then on only loses packs.
	settled, records := map[string]bool{}, map[string]record{}
	for o, err := range s.Store.List(ctx, bundlePrefix) {
		if err != nil {
			return err
		}
		session, number, _ := strings.Cut(strings.TrimPrefix(o.Key, bundlePrefix), "/")
		r, known := records[session]
		if !known {
			if r, _, err = s.readRecord(ctx, session); err != nil {
				return err
			}
			records[session] = record{Batch: r.Batch, Sealed: r.Sealed}
		}
		if n, err := strconv.ParseUint(number, 10, 64); err == nil && (r.Sealed || n <= r.Batch) {
			settled[o.Key] = true
		}
	}
	for o, err := range s.Store.List(ctx, headPrefix) {
		var v view
		if err == nil {
			v, err = s.resolve(ctx, strings.TrimPrefix(o.Key, headPrefix))
		}
		if err != nil {
			return err
		}
		for _, at := range v.Places {
			delete(settled, at.Bundle)
		}
	}
	for key := range settled {
		if err := s.Store.Delete(ctx, key); err != nil {
			return err
		}
	}
	return nil
}
