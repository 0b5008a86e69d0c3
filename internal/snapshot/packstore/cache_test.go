package packstore

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// A recordingFile notes the longest write.
type recordingFile struct {
	content []byte
	longest int
}

func (f *recordingFile) WriteAt(p []byte, off int64) (int, error) {
	f.longest = max(f.longest, len(p))
	return copy(f.content[off:], p), nil
}

func TestNoWriteOfAPackFillsAHugePage(t *testing.T) {
	const hugePage, offset = 2 << 20, 100
	pack := make([]byte, 2*hugePage+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pack)
	f := &recordingFile{content: make([]byte, offset+len(pack))}
	must(t, writeInPieces(f, pack, offset))
	if !bytes.Equal(f.content[offset:], pack) || f.longest >= hugePage {
		t.Errorf("the file is right: %t; the longest write had %d bytes", bytes.Equal(f.content[offset:], pack), f.longest)
	}
}
