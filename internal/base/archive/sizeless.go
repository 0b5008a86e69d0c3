package archive

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
)

// maxSizeless bounds a file that has contents and the size 0, as those in /proc have. Tar needs its length first, so it is held in memory.
const maxSizeless = 64 << 20

// Sizeless gathers the contents of such a file.
type Sizeless []byte

func (s *Sizeless) Write(p []byte) (int, error) {
	if len(*s)+len(p) > maxSizeless {
		return 0, errors.New("a file of size 0 holds over 64 MiB: read it with cat")
	}
	*s = append(*s, p...)
	return len(p), nil
}

// Complete returns a tar stream as it is, unless it is of one file of size 0 for which read finds contents.
func Complete(stream io.Reader, read func(*Sizeless) error) (io.Reader, error) {
	var seen bytes.Buffer
	var contents Sizeless
	header, err := tar.NewReader(io.TeeReader(io.LimitReader(stream, bufferSize), &seen)).Next() // Unpack reports a failure.
	if err == nil && header.Typeflag == tar.TypeReg && header.Size == 0 {
		if _, err := io.Copy(&seen, io.LimitReader(stream, bufferSize)); err != nil {
			return io.MultiReader(&seen, stream), nil //nolint:nilerr // The stream fails again for Unpack.
		}
		if err := read(&contents); err != nil {
			return nil, err
		}
	}
	if len(contents) == 0 {
		return io.MultiReader(&seen, stream), nil
	}
	var whole bytes.Buffer
	out := tar.NewWriter(&whole)
	header.Size = int64(len(contents))
	if err = out.WriteHeader(header); err == nil {
		_, err = out.Write(contents)
	}
	return &whole, errors.Join(err, out.Close())
}
