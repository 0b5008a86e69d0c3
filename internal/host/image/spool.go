package image

import (
	"archive/tar"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// A spool is a tar archive in a file without a name, which is written once and can then be read often.
type spool struct {
	*tar.Writer
	buffer *bufio.Writer
	file   *os.File
}

func newSpool(dir string) (*spool, error) {
	file, err := os.CreateTemp(dir, "")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buffer := bufio.NewWriterSize(file, 1<<20)
	return &spool{tar.NewWriter(buffer), buffer, file}, nil
}

func (s *spool) finish() error { return errors.Join(s.Close(), s.buffer.Flush()) }

func (s *spool) content() io.Reader { return io.NewSectionReader(s.file, 0, math.MaxInt64) }

func (s *spool) each(ctx context.Context, visit func(*tar.Header) error) error {
	for r := tar.NewReader(cancelable{ctx, s.content()}); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(h); err != nil {
			return fmt.Errorf("entry %.200q: %w", h.Name, err)
		}
	}
}

// A cancelable is a reader that fails once ctx has ended.
type cancelable struct {
	ctx context.Context
	io.Reader
}

func (c cancelable) Read(p []byte) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	return c.Reader.Read(p)
}
