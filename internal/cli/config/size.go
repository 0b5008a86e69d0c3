package config

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// A Size is a number of bytes, written like 512MiB or 2GB. It is a flag's value
// and encodes as text.
type Size int64

// Set parses s.
func (s *Size) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	// The library drops commas, and would read 1,5GiB as 15GiB.
	if err != nil || n > math.MaxInt64 || strings.Contains(text, ",") {
		return fmt.Errorf("invalid size %.40q: write it like 512MiB or 1.5GiB", text)
	}
	*s = Size(n)
	return nil
}

// String returns the exact size in the largest unit that divides it.
func (s Size) String() string {
	for i, unit := range []string{"TiB", "GiB", "MiB", "KiB"} {
		if step := Size(1) << (40 - 10*i); s != 0 && s%step == 0 {
			return strconv.FormatInt(int64(s/step), 10) + unit
		}
	}
	return strconv.FormatInt(int64(s), 10)
}

// Type names the value in a flag's help.
func (Size) Type() string { return "size" }

// MarshalText is String.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText is Set.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }
