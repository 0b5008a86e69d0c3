package inject

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// This file reads and writes the parts that requests and replies of HTTP/1 have in common. See RFC 9112.

var (
	errLongHead = errors.New("the head is too long")
	errBadChunk = errors.New("a chunk is malformed")
)

// The lengths of a body that are not known from its head.
const chunked, untilClose = -1, -2

// readLine returns a line without its end, and takes its bytes from room.
func readLine(in *bufio.Reader, room *int) (string, error) {
	var line []byte
	for {
		part, err := in.ReadSlice('\n')
		if *room -= len(part); *room < 0 {
			return "", errLongHead
		}
		if line = append(line, part...); err == nil {
			return strings.TrimSuffix(string(line[:len(line)-1]), "\r"), nil
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return "", err
		}
	}
}

// A field is the line of a header or a trailer, as it was sent.
type field string

func (f field) name() string {
	name, _, _ := strings.Cut(string(f), ":")
	return name
}

func (f field) value() string {
	_, value, _ := strings.Cut(string(f), ":")
	return strings.Trim(value, " \t")
}

// isOdd reports whether parsers could disagree on where the field or its name ends.
func (f field) isOdd() bool {
	name, value, found := strings.Cut(string(f), ":")
	return !found || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value)
}

type fields []field

// readFields reads up to an empty line.
func readFields(in *bufio.Reader, room int) (all fields, _ error) {
	for {
		line, err := readLine(in, &room)
		if line == "" {
			return all, err
		}
		all = append(all, field(line))
	}
}

func (fs fields) values(name string) (values []string) {
	for _, f := range fs {
		if strings.EqualFold(f.name(), name) {
			values = append(values, f.value())
		}
	}
	return values
}

// contentLength returns the length on which all such fields agree, or otherwise if there is none.
func (fs fields) contentLength(otherwise int64) (length int64, valid bool) {
	values := fs.values("Content-Length")
	if len(values) == 0 {
		return otherwise, true
	}
	n, err := strconv.ParseUint(values[0], 10, 63)
	for _, other := range values {
		if other != values[0] {
			return 0, false
		}
	}
	return int64(n), err == nil
}

// writeHead writes a first line, fields, and the empty line.
func writeHead(out io.Writer, first string, fs fields) error {
	head := []byte(first + "\r\n")
	for _, f := range fs {
		head = append(append(head, f...), "\r\n"...)
	}
	_, err := out.Write(append(head, "\r\n"...))
	return err
}

// passBody copies a body of a length, which may be chunked or untilClose.
func (d *direction) passBody(length int64) error {
	switch length {
	case chunked:
		return d.passChunks()
	case untilClose:
		return d.passRest()
	}
	return d.pass(length)
}

// passChunks writes each size anew, without its extensions: those are what servers disagree on.
func (d *direction) passChunks() error {
	for {
		room := recordSize
		line, err := readLine(d.in, &room)
		if err != nil {
			return err
		}
		digits, _, _ := strings.Cut(line, ";")
		size, err := strconv.ParseUint(strings.TrimRight(digits, " \t"), 16, 63)
		if err != nil {
			return errBadChunk
		} else if size == 0 {
			return d.passTrailers()
		}
		if _, err := fmt.Fprintf(d.out, "%x\r\n", size); err != nil {
			return err
		}
		if err := d.pass(int64(size)); err != nil {
			return err
		}
		if line, err = readLine(d.in, &room); err != nil {
			return err
		} else if line != "" {
			return errBadChunk
		}
		if _, err := io.WriteString(d.out, "\r\n"); err != nil {
			return err
		}
	}
}

func (d *direction) passTrailers() error {
	trailers, err := readFields(d.in, maxRequestHead)
	if err != nil {
		return err
	}
	for _, f := range trailers {
		if f.isOdd() {
			return errBadChunk
		}
	}
	return writeHead(d.out, "0", trailers)
}

// skipEmptyLines returns once a message begins. Some programs send one after a body.
func skipEmptyLines(in *bufio.Reader) error {
	for {
		next, err := in.Peek(1)
		if err != nil || next[0] != '\r' && next[0] != '\n' {
			return err
		}
		_, _ = in.Discard(1) // It is in the buffer.
	}
}
