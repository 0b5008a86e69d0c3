package rpc

import (
	"bufio"
	"errors"
	"io"
)

const chunkBytes = 1 << 20

// SendChunks sends what write writes, and returns only the errors of write itself.
// A failed send only says that the call is over; its answer says why.
func SendChunks(write func(io.Writer) error, send func([]byte) error) error {
	var sendErr error
	w := bufio.NewWriterSize(writerFunc(func(p []byte) (int, error) {
		for n := 0; n < len(p) && sendErr == nil; n += chunkBytes {
			sendErr = send(p[n:min(n+chunkBytes, len(p))])
		}
		return len(p), sendErr
	}), chunkBytes)
	if err := errors.Join(write(w), w.Flush()); sendErr == nil {
		return err
	}
	return nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }
