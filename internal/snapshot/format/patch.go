package format

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/page"
)

// A page that has changed only a little is stored as a patch: the parts in which it differs
// from its base, which is the version last stored whole. A new patch replaces the old one,
// so no page ever lies in more than two frames.
//
// The patches of a space are the pages of a second space, at the same offsets. So they are
// packed, indexed, compacted and collected like any others.
const (
	PartSize  = 256
	PageParts = page.Size / PartSize
	// A page that differs in more than mostParts is stored whole, and becomes the base.
	MostParts = PageParts / 2
	// A patch is a mask of its parts and a checksum of the patched page, then the parts, then zeros.
	patchHeader = 2 + 4

	PatchPrefix = "patch/"
)

// IsPatches reports whether a space holds the patches of another.
func IsPatches(name string) bool { return strings.HasPrefix(name, PatchPrefix) }

// MakePatch fills the page dst with the parts of content that are in mask.
func MakePatch(dst, content []byte, mask uint16) {
	patch := binary.LittleEndian.AppendUint16(dst[:0], mask)
	patch = binary.LittleEndian.AppendUint32(patch, uint32(xxh3.Hash(content)))
	for ; mask != 0; mask &= mask - 1 {
		patch = append(patch, content[bits.TrailingZeros16(mask)*PartSize:][:PartSize]...)
	}
	clear(dst[len(patch):])
}

// TrimPatch returns a stored patch without its padding.
func TrimPatch(stored []byte) ([]byte, error) {
	parts := bits.OnesCount16(binary.LittleEndian.Uint16(stored))
	if parts == PageParts {
		return nil, fmt.Errorf("%w: a patch is larger than its page", ErrCorrupt)
	}
	return stored[:patchHeader+parts*PartSize], nil
}

// ApplyPatch turns a base into its page, and reports whether that has the right checksum.
// Precondition: the patch comes from trimPatch.
func ApplyPatch(base, patch []byte) bool {
	parts := patch[patchHeader:]
	for mask := binary.LittleEndian.Uint16(patch); mask != 0; mask &= mask - 1 {
		parts = parts[copy(base[bits.TrailingZeros16(mask)*PartSize:][:PartSize], parts):]
	}
	return uint32(xxh3.Hash(base)) == binary.LittleEndian.Uint32(patch[2:])
}
