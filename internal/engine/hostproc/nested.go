package hostproc

import (
	"bytes"
	"fmt"

	"github.com/stet-run/stet/internal/base/pidns"
)

// MaxDepth is how many pid namespaces below the actor's a [Status] has ids for.
const MaxDepth = 8

// Inner are a task's ids in the pid namespaces that the actor has made, the outermost first.
type Inner [MaxDepth]int32

// TidAt returns the thread's id for a caller so many pid namespaces below the actor's, or 0 if it has none there.
func (s *Status) TidAt(depth int) int32 { return s.InnerTid.at(depth, s.NSTid) }

// TgidAt is like TidAt for its process.
func (s *Status) TgidAt(depth int) int32 { return s.InnerTgid.at(depth, s.NSTgid) }

func (in *Inner) at(depth int, outer pidns.ActorPID) int32 {
	switch {
	case depth == 0:
		return int32(outer)
	case depth > MaxDepth:
		return 0
	}
	return in[depth-1]
}

// parseIDs reads the ids of a line such as NSpid, of which the first is the host's and the second the actor's.
// A thread that is in no actor has only the first.
func parseIDs(ids []byte) (outer pidns.ActorPID, inner Inner, depth int) {
	level := -1
	for field := range bytes.FieldsSeq(ids) {
		id, _ := pidns.Parse[pidns.ActorPID](string(field)) // The kernel wrote it.
		if depth = max(level, 0); depth == 0 {
			outer = id
		} else if depth <= MaxDepth {
			inner[depth-1] = int32(id)
		}
		level++
	}
	return outer, inner, depth
}

// Unmapped stands for an id that has no mapping in a user namespace.
const Unmapped = ^uint32(0)

// InnerIDs returns what the host's ids are in a thread's user namespace. file is "uid_map" or "gid_map".
func InnerIDs(tid pidns.HostPID, file string, ids IDs) (IDs, error) {
	extents, err := ReadFile(Path(tid, file))
	inner := func(id uint32) uint32 {
		for line := range bytes.Lines(extents) {
			var first, outer, count uint32
			if _, err := fmt.Sscan(string(line), &first, &outer, &count); err == nil && id-outer < count {
				return first + id - outer
			}
		}
		return Unmapped
	}
	return IDs{Real: inner(ids.Real), Effective: inner(ids.Effective), Saved: inner(ids.Saved), Files: inner(ids.Files)}, err
}
