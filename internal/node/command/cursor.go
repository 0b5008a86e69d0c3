package command

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/stet-run/stet/internal/snapshot/outlog"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A prefix stands for the first bytes of one output.
type prefix struct {
	_   struct{} `cbor:",toarray"`
	Len uint64
	Sum uint32
}

func (p *prefix) add(data []byte) {
	p.Len, p.Sum = p.Len+uint64(len(data)), crc32.Update(p.Sum, castagnoli, data)
}

// A position is a place in standard output and in standard error.
type position [2]prefix

func (p position) covers(other position) bool {
	return p[0].Len >= other[0].Len && p[1].Len >= other[1].Len
}

func index(s outlog.Stream) int {
	if s == outlog.Stderr {
		return 1
	}
	return 0
}

// A Cursor is all the output that a reader has had. The zero value is none.
type Cursor struct {
	// epoch is the last in which the command is known to have written that output.
	epoch uint64
	at    position
	// branched says that a rollback has come since that epoch. It does not travel.
	branched bool
	// confirming says that the reader confirms what arrives. It does not travel either.
	confirming bool
}

// Branched returns the cursor for a command that may since have been put on another branch of its past.
func (c Cursor) Branched() Cursor {
	c.branched = true
	return c
}

// Offsets returns the bytes of each output that come before the cursor.
func (c Cursor) Offsets() (stdout, stderr uint64) { return c.at[0].Len, c.at[1].Len }

// Epoch returns one in which the reader's command existed, or 0.
func (c Cursor) Epoch() uint64 { return c.epoch }

// Dated returns the cursor of a reader that attaches with from, which has an epoch even before any output.
func (c *Command) Dated(from Cursor) Cursor {
	c.mu.Lock()
	defer c.mu.Unlock()
	if from == (Cursor{}) {
		from.epoch = c.now.Epoch
	}
	return from
}

// cursorBytes is a cursor as it travels.
type cursorBytes struct {
	Epoch uint64
	At    position
}

// String returns the text that [ParseCursor] takes.
func (c Cursor) String() string {
	raw, _ := binary.Append(nil, binary.LittleEndian, cursorBytes{c.epoch, c.at}) // The size is fixed.
	return base64.RawURLEncoding.EncodeToString(raw)
}

// ParseCursor reads a cursor. The empty text gives the zero value.
func ParseCursor(text string) (Cursor, error) {
	var b cursorBytes
	if text == "" {
		return Cursor{}, nil
	}
	raw, err := base64.RawURLEncoding.DecodeString(text)
	if n, _ := binary.Decode(raw, binary.LittleEndian, &b); err != nil || n == 0 || n != len(raw) {
		return Cursor{}, errors.New("invalid cursor: pass one that came with the command's output")
	}
	return Cursor{epoch: b.Epoch, at: b.At}, nil
}
