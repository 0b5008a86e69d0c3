package fileref

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"io"
	"os"
)

// Lend keeps content as a build, and returns a read-only file for actors to run, which they see at path.
// Cuts save it as a host file, and a restore here needs nothing from the store. The build stays while the file is open.
func (c *Cache) Lend(ctx context.Context, path string, content *io.SectionReader) (*os.File, error) {
	write := func(w io.Writer) error {
		_, err := io.CopyBuffer(w, io.NewSectionReader(content, 0, content.Size()), make([]byte, 256<<10))
		return err
	}
	sum := sha256.New()
	if err := write(sum); err != nil {
		return nil, err
	}
	h := HostFile{Path: path, Hash: hex.EncodeToString(sum.Sum(nil)), Size: content.Size()}
	if err := c.keep(h, write); err != nil {
		return nil, err
	}
	handle, err := c.carry(ctx, h, nil)
	if err != nil {
		return nil, err
	}
	defer os.NewFile(uintptr(handle), path).Close()
	return os.Open(SelfLink(handle))
}
