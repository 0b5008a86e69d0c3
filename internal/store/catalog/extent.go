package catalog

import (
	"errors"
	"fmt"

	"github.com/stet-run/stet/internal/store/record"
)

// A Layout says how an extent's bytes lie on the nodes. Its values are stored.
type Layout uint8

const (
	// Unnamed is [Copies] in an extent from before format 5. It is stored again as it was read.
	Unnamed Layout = iota
	// Copies is one whole blob on each of the group's nodes.
	Copies
	// Coded is shards on any nodes, which a [Stripe] names.
	Coded
	layouts
)

// ErrUnknownLayout refuses an extent that a newer build has written.
var ErrUnknownLayout = errors.New("this build cannot read it: upgrade stet")

// An Extent is a run of an object's bytes. It is stored as an array of its fields, without a layout that is [Unnamed].
type Extent struct {
	Blob   Ticket
	Size   int64
	Layout Layout
}

type unnamedExtent struct {
	_    struct{} `cbor:",toarray"`
	Blob Ticket
	Size int64
}

type namedExtent struct {
	_      struct{} `cbor:",toarray"`
	Blob   Ticket
	Size   int64
	Layout Layout
}

// arrayOfTwo is the first byte of an unnamedExtent.
const arrayOfTwo = 0x82

// MarshalCBOR implements cbor.Marshaler.
func (e Extent) MarshalCBOR() ([]byte, error) {
	if e.Layout == Unnamed {
		return record.Encode(unnamedExtent{Blob: e.Blob, Size: e.Size}), nil
	}
	return record.Encode(namedExtent{Blob: e.Blob, Size: e.Size, Layout: e.Layout}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler. It returns [ErrUnknownLayout] for a layout that this build does not know,
// so that no replica reads, repairs or collects such an extent as if it were copies.
func (e *Extent) UnmarshalCBOR(data []byte) error {
	if len(data) > 0 && data[0] == arrayOfTwo {
		var stored unnamedExtent
		err := record.Decode(data, &stored)
		*e = Extent{Blob: stored.Blob, Size: stored.Size}
		return err
	}
	var stored namedExtent
	err := record.Decode(data, &stored)
	if err == nil && stored.Layout < layouts {
		*e = Extent{Blob: stored.Blob, Size: stored.Size, Layout: stored.Layout}
		return nil
	}
	// Another layout may have more fields.
	var fields []any
	if record.Decode(data, &fields) == nil && len(fields) > 2 {
		if layout, ok := fields[2].(uint64); ok && layout >= uint64(layouts) {
			return fmt.Errorf("an extent has layout %d, and %w", layout, ErrUnknownLayout)
		}
	}
	return err
}
