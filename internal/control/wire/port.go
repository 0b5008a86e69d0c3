package wire

import (
	"fmt"
	"strconv"
	"strings"
)

// A Port is a published port of an actor, as its URL and its origin name it.
type Port struct {
	// Actor is an ID. It and Secret are in lower-case hex.
	Actor, Secret string
	Number        uint32
}

// ParsePort reports whether the parts could name a port.
func ParsePort(actor, number, secret string) (Port, bool) {
	const maxLen = 63
	isHex := func(s string) bool { return s != "" && len(s) <= maxLen && strings.Trim(s, "0123456789abcdef") == "" }
	n, err := strconv.ParseUint(number, 10, 16)
	return Port{Actor: actor, Secret: secret, Number: uint32(n)}, err == nil && isHex(actor) && isHex(secret)
}

// URL returns the port's URL under a gateway's.
func (p Port) URL(base string) string {
	return fmt.Sprintf("%s/%s/%d/%s", strings.TrimRight(base, "/"), p.Actor, p.Number, p.Secret)
}

// Origin returns a pattern with the port's label in place of its star. The label has at most 59 of the 63 characters that DNS allows.
func (p Port) Origin(pattern string) string {
	return strings.Replace(pattern, "*", p.label(), 1)
}

func (p Port) label() string { return fmt.Sprintf("%d-%s-%s", p.Number, p.Actor, p.Secret) }

// ParseLabel returns the port whose origin begins with a label.
func ParseLabel(label string) (Port, bool) {
	parts := append(strings.SplitN(label, "-", 3), "", "")
	p, ok := ParsePort(parts[1], parts[0], parts[2])
	return p, ok && p.label() == label
}
