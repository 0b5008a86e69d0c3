package command

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
)

// A sieve has sieveSize bytes, of which a note takes sievePart.
const sieveSize, sievePart = 64 << 10, 2 << 10

// A sieve is a Bloom filter of requests: it holds any number, never misses one, and takes others for them as it fills.
// With 10,000 that happens once in five million. The zero value is empty. Logs have its bits, so their places must not change.
type sieve []byte

func bitsOf(request []byte) iter.Seq2[uint32, byte] {
	return func(yield func(uint32, byte) bool) {
		sum := sha256.Sum256(request)
		for i := 0; i < len(sum); i += 4 {
			if n := binary.BigEndian.Uint32(sum[i:]); !yield(n/8%sieveSize, 1<<(n%8)) {
				return
			}
		}
	}
}

func (s *sieve) add(request []byte) {
	for at, bit := range bitsOf(request) {
		s.merge(int(at), bit)
	}
}

// merge adds the bits of a part that begins at that byte.
func (s *sieve) merge(at int, part ...byte) {
	if *s == nil && len(part) > 0 {
		*s = make(sieve, sieveSize)
	}
	for i, bits := range part {
		(*s)[uint(at+i)%sieveSize] |= bits
	}
}

func (s sieve) mayHave(request []byte) bool {
	for at, bit := range bitsOf(request) {
		if s == nil || s[at]&bit == 0 {
			return false
		}
	}
	return true
}
