package heads

import (
	"crypto/sha256"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/format"
)

// A follower begins to upload its cut when the owner falls silent, before it may claim the head. The keys of such an early upload
// are "EPOCH-tGENERATION.WRITER.NAME-SERIAL". They bear the owner's epoch, so every release takes them to be in flight,
// and the number that the cut would get, so the owner can tell when they are garbage. See journal/early-uploads.md.

const earlyMark = "t"

// EarlyPrefix returns a new prefix for the keys of a node's early upload of the cut that would be h's next generation.
func (h Head) EarlyPrefix(node string) string {
	return fmt.Sprintf("%s%s%d.%s.%s-", EpochPrefix(h.ID, h.LastHeard().Epoch), earlyMark, h.NextGeneration(), earlyWriter(node, h.Owner), format.NewID()[:12])
}

// earlyWriter stands for one node, while the head names one lease.
func earlyWriter(node string, owner Owner) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", node, owner.Node, owner.Lease))
	return fmt.Sprintf("%x", sum[:6])
}

// parseEarly returns a zero generation unless the key is of an early upload.
func parseEarly(key string) (generation uint64, writer string) {
	_, name, _ := strings.Cut(path.Base(key), "-")
	name, marked := strings.CutPrefix(name, earlyMark)
	parts := strings.Split(name, ".")
	if !marked || len(parts) != 3 {
		return 0, ""
	}
	generation, err := strconv.ParseUint(parts[0], 10, 64)
	if err != nil {
		return 0, ""
	}
	return generation, parts[1]
}

// IsEarly reports whether a key is of an early upload.
func IsEarly(key string) bool {
	generation, _ := parseEarly(key)
	return generation > 0
}

// MayAdopt reports whether a key is of an early upload whose number h has yet to use.
func (h Head) MayAdopt(key string) bool {
	generation, _ := parseEarly(key)
	return generation >= h.NextGeneration()
}

// LeavesTo reports whether a key is of an early upload that a node has begun while the head named t's owner.
// No generation reads such a key until that node has been granted the head, and so until that owner has lost it.
func (t Title) LeavesTo(node, key string) bool {
	generation, writer := parseEarly(key)
	return generation > 0 && t.Owner != Owner{} && writer == earlyWriter(node, t.Owner)
}
