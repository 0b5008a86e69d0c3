// Package record is the one encoding of the store's records, on disk and between nodes.
package record

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"
)

// Keys and headers are users' bytes, which need not be UTF-8.
var decoder, _ = cbor.DecOptions{
	UTF8:             cbor.UTF8DecodeInvalid,
	MaxArrayElements: math.MaxInt32,
	MaxMapPairs:      math.MaxInt32,
}.DecMode()

// Encode returns the bytes of v, which must be plain data.
func Encode(v any) []byte {
	data, err := cbor.Marshal(v)
	if err != nil {
		panic(err)
	}
	return data
}

// Decode fills v from data, and keeps no reference to data.
func Decode(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// Load fills v from the record at key, or leaves it alone and returns false if there is none.
func Load(r pebble.Reader, key []byte, v any) (bool, error) {
	data, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, Decode(data, v)
}

// After returns the least key above all that start with prefix, which must not be all 0xff.
func After(prefix []byte) []byte {
	n := len(prefix)
	for prefix[n-1] == 0xff {
		n--
	}
	return append(prefix[:n-1:n-1], prefix[n-1]+1)
}

// Scan calls visit, in order, for each record whose key starts with prefix. The slices are
// valid only during the call, and key lacks the prefix.
func Scan(r pebble.Reader, prefix []byte, visit func(key, value []byte) error) error {
	return ScanFrom(r, prefix, nil, visit)
}

// ScanFrom is [Scan], but passes over the keys before from, which lacks the prefix too.
func ScanFrom(r pebble.Reader, prefix, from []byte, visit func(key, value []byte) error) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: slices.Concat(prefix, from), UpperBound: After(prefix)})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key()[len(prefix):], value)
		}
	}
	return errors.Join(err, it.Close())
}

// Each is [Scan] for the decoded values.
func Each[T any](r pebble.Reader, prefix []byte, visit func(T) error) error {
	return Scan(r, prefix, func(_, value []byte) error {
		var v T
		if err := Decode(value, &v); err != nil {
			return err
		}
		return visit(v)
	})
}
