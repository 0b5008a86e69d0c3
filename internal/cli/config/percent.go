package config

import (
	"fmt"
	"strconv"
	"strings"
)

// A Percent is a share from 1% to 90%, or 0 if it is not set. It is a flag's value and encodes as text.
type Percent int

// Set parses text.
func (p *Percent) Set(text string) error {
	digits, marked := strings.CutSuffix(text, "%")
	n, err := strconv.Atoi(digits)
	if err != nil || !marked || n < 1 || n > 90 {
		return fmt.Errorf("invalid share %.40q: write it like 35%%, from 1%% to 90%%", text)
	}
	*p = Percent(n)
	return nil
}

// String returns what Set reads, or "" if it is not set.
func (p Percent) String() string {
	if p == 0 {
		return ""
	}
	return strconv.Itoa(int(p)) + "%"
}

// Type names the value in a flag's help.
func (Percent) Type() string { return "percent" }

// MarshalText is String.
func (p Percent) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is Set.
func (p *Percent) UnmarshalText(text []byte) error { return p.Set(string(text)) }
