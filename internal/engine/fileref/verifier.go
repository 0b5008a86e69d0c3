package fileref

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
)

// A Content reads a host file. Read fails at its end unless it is the build that was wanted. ReadAt does not.
type Content struct {
	file *os.File
	want HostFile
	sum  hash.Hash
	read int64
}

func (v *Content) Read(p []byte) (int, error) {
	n, err := v.file.Read(p)
	v.sum.Write(p[:n])
	v.read += int64(n)
	// A caller that knows the size never asks for the end of the file.
	if v.read >= v.want.Size || errors.Is(err, io.EOF) {
		if err := v.want.check(v.sum); err != nil {
			return 0, err
		}
	}
	return n, err
}

// ReadAt implements [io.ReaderAt].
func (v *Content) ReadAt(p []byte, off int64) (int, error) { return v.file.ReadAt(p, off) }

// Close implements [io.Closer].
func (v *Content) Close() error { return v.file.Close() }

func (h HostFile) check(sum hash.Hash) error {
	if hex.EncodeToString(sum.Sum(nil)) != h.Hash {
		return fmt.Errorf("%s is not the build that was saved", h.Path)
	}
	return nil
}
