package fileref

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
)

// A verifier reads a host file, and ends in an error unless it had the expected content.
type verifier struct {
	file *os.File
	want HostFile
	sum  hash.Hash
	read int64
}

func (v *verifier) Read(p []byte) (int, error) {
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

func (v *verifier) Close() error { return v.file.Close() }

func (h HostFile) check(sum hash.Hash) error {
	if hex.EncodeToString(sum.Sum(nil)) != h.Hash {
		return fmt.Errorf("%s is not the build that was saved", h.Path)
	}
	return nil
}
