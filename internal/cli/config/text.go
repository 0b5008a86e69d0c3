package config

import (
	"errors"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// readAll returns a short text in UTF-8, without the byte-order mark that editors may add. One with that mark may be in UTF-16.
func readAll(r io.Reader) ([]byte, error) {
	const limit = 1 << 20
	data, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), limit+1))
	if len(data) > limit {
		return nil, errors.New("it is over 1 MiB: give a bundle from 'stet issue'")
	}
	return data, err
}

func readText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readAll(file)
}
