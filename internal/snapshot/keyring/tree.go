package keyring

import (
	"crypto/sha256"
	"strconv"
	"strings"
)

// The objects whose names differ only in their last number form a series, such as the packs of one writer. Their keys are
// the leaves of a binary tree, in which a node's secret gives its children's. So a few nodes open a range of a series, and nothing beside it.

// treeHeight is the bits of an object's number.
const treeHeight = 40

// splitName returns the series of an object and its number there. One that has no number is a series by itself.
func splitName(object string) (series string, number uint64) {
	at := strings.LastIndexAny(object, "-/") + 1
	number, err := strconv.ParseUint(object[at:], 10, treeHeight)
	if err != nil {
		return object + "\x00", 0
	}
	return object[:at], number
}

// A node opens the 2^Height objects from First on.
type node struct {
	_      struct{} `cbor:",toarray"`
	First  uint64
	Height uint8
	Secret secret
}

func rootOf(actor secret, series string) node {
	return node{Height: treeHeight, Secret: actor.derive("series " + series)}
}

func (n node) last() uint64 { return n.First + 1<<n.Height - 1 }

func (n node) child(side uint64) node {
	var input [len(n.Secret) + 1]byte
	copy(input[:], n.Secret[:])
	input[len(n.Secret)] = byte(side)
	return node{First: n.First + side<<(n.Height-1), Height: n.Height - 1, Secret: sha256.Sum256(input[:])}
}

// leaf returns the key of an object that n opens.
func (n node) leaf(number uint64) secret {
	for n.Height > 0 {
		n = n.child(number >> (n.Height - 1) & 1)
	}
	return n.Secret
}

// A span is the numbers from First to Last.
type span struct {
	_           struct{} `cbor:",toarray"`
	First, Last uint64
}

func (s span) has(number uint64) bool { return s.First <= number && number <= s.Last }

// cover appends the fewest nodes under n that open s and nothing else.
func (n node) cover(nodes []node, s span) []node {
	switch {
	case n.last() < s.First || n.First > s.Last:
		return nodes
	case s.has(n.First) && s.has(n.last()):
		return append(nodes, n)
	}
	return n.child(1).cover(n.child(0).cover(nodes, s), s)
}
