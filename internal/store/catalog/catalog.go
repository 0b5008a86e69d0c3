// Package catalog is the replicated state of one Raft group: which objects exist and which
// blobs hold their bytes. Applying a [Command] depends on nothing but the state before it.
package catalog

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/roster"
)

// A Code is why a request failed, in a form that crosses the network. Zero is success.
type Code uint8

// Codes up to ErrVoid are final and say that nothing was written. They are stored: add only at the end.
const (
	ErrNotFound Code = iota + 1
	ErrPrecondition
	ErrNoUpload
	ErrInvalidPart
	ErrSmallPart
	ErrTooLarge
	ErrVoid
	ErrUnavailable
	ErrBusy
	ErrFull
	ErrClosed
	ErrSpokenFor
	// ErrMoved also says that nothing was written.
	ErrMoved
	// ErrBadCopy is one node's answer to another that reads a blob.
	ErrBadCopy
)

var reasons = map[Code]string{
	ErrNotFound:     "no such key",
	ErrPrecondition: "precondition failed",
	ErrNoUpload:     "no such upload",
	ErrInvalidPart:  "a listed part is missing or has another tag",
	ErrSmallPart:    "a part before the last is under 5 MiB",
	ErrTooLarge:     "object too large",
	ErrVoid:         "the uploaded data was moved or collected before it was committed",
	ErrUnavailable:  "store unavailable",
	ErrBusy:         "too many requests at once",
	ErrFull:         "store disks are full",
	ErrClosed:       "closed until 'stet node recover' has finished",
	ErrMoved:        "the key has passed to another group",
	ErrBadCopy:      "the node has no good copy of that block",
	ErrSpokenFor:    "the upload would not leave as much room as it asks to",
}

func (c Code) Error() string { return reasons[c] }

// Err returns c as an error, or nil for success.
func (c Code) Err() error {
	if c == 0 {
		return nil
	}
	return c
}

// A Ticket names a command or a blob for ever. Those of one node are ordered.
type Ticket struct {
	_    struct{} `cbor:",toarray"`
	Node roster.NodeID
	Run  uint64 // grows each time that the node starts
	N    uint64
}

// Compare orders two tickets of one node.
func (t Ticket) Compare(u Ticket) int {
	return cmp.Or(cmp.Compare(t.Run, u.Run), cmp.Compare(t.N, u.N))
}

// String returns t in a form fit for a file name.
func (t Ticket) String() string { return fmt.Sprintf("%x-%x-%x", t.Node, t.Run, t.N) }

func (t Ticket) appendTo(key []byte) []byte {
	for _, word := range [...]uint64{uint64(t.Node), t.Run, t.N} {
		key = binary.BigEndian.AppendUint64(key, word)
	}
	return key
}

// ParseTicket is the inverse of [Ticket.String].
func ParseTicket(s string) (Ticket, error) {
	var t Ticket
	if _, err := fmt.Sscanf(s, "%x-%x-%x", &t.Node, &t.Run, &t.N); err != nil || t.String() != s {
		return Ticket{}, fmt.Errorf("bad ticket %q", s)
	}
	return t, nil
}

// An Object is the value of a key. Its bytes are Inline, or else its extents in order.
type Object struct {
	Size     int64             `cbor:"1,keyasint,omitempty"`
	ETag     string            `cbor:"2,keyasint,omitempty"`
	Modified int64             `cbor:"3,keyasint,omitempty"` // Unix milliseconds
	Header   map[string]string `cbor:"4,keyasint,omitempty"`
	Inline   []byte            `cbor:"5,keyasint,omitempty"`
	Extents  []Extent          `cbor:"6,keyasint,omitempty"`
	// Compressed says that Inline is a zstd frame.
	Compressed bool `cbor:"7,keyasint,omitempty"`
}

// The kinds of key, told by their first byte. An upload and its parts fall in the group of
// their object, so that one command completes them.
const (
	RosterKey    = "r"
	BucketPrefix = "b"
	UploadPrefix = "u"
	objectPrefix = "o"
	partPrefix   = "p"
)

// ObjectKey returns the key of an object. Its name holds no NUL.
func ObjectKey(bucket, name string) string { return objectPrefix + bucket + "/" + name }

// UploadKey returns the key of a multipart upload to an object's key.
func UploadKey(object, id string) string { return UploadPrefix + object[1:] + "\x00" + id }

// PartsPrefix returns what the keys of an upload's parts start with.
func PartsPrefix(upload string) string { return partPrefix + upload[1:] + "\x00" }

// PartKey returns the key of one part of an upload.
func PartKey(upload string, number int) string {
	return fmt.Sprintf("%s%05d", PartsPrefix(upload), number)
}

// GroupOf returns which of so many groups holds a key.
func GroupOf(key string, groups int) int {
	name, _, _ := strings.Cut(key[1:], "\x00")
	return blob.GroupOf(name, groups)
}

// A Space is the prefix of one group's records in the database.
type Space string

// SpaceOf returns a group's space. All its keys sort before SpaceOf(group+1).
func SpaceOf(group int) Space {
	return Space(binary.BigEndian.AppendUint16([]byte("s"), uint16(group)))
}

func (s Space) object(key string) []byte { return []byte(string(s) + "k" + key) }
func (s Space) blob(t Ticket) []byte     { return []byte(string(s) + "b" + t.String()) }
func (s Space) session(n roster.NodeID) []byte {
	return binary.BigEndian.AppendUint64([]byte(s+"s"), uint64(n))
}

// Position returns the key under which the space's owner notes how much of the log it reflects.
func (s Space) Position() []byte { return []byte(s + "a") }
