package xattr

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/host/sandbox"
)

const aclPrefix, accessACL, defaultACL = "system.posix_acl_", aclPrefix + "access", aclPrefix + "default"

func (x Attribute) isACL() bool { return strings.HasPrefix(string(x.Name), aclPrefix) }

// Exactly returns all with an empty ACL for each that it lacks, which takes away one that a new inode has from its directory.
func (all List) Exactly() List {
	for _, name := range []cbor.ByteString{accessACL, defaultACL} {
		if !slices.ContainsFunc(all, func(x Attribute) bool { return x.Name == name }) {
			all = slices.Insert(all, 0, Attribute{Name: name})
		}
	}
	return all
}

// moveIDs returns an ACL for a sandbox whose first id is to in place of from. It leaves out the ids that are not the sandbox's.
func moveIDs(acl []byte, from, to int) []byte {
	const headerSize, entrySize, user, group = 4, 8, 2, 8
	le := binary.LittleEndian
	moved := slices.Clone(acl[:min(len(acl), headerSize)])
	for rest := acl[len(moved):]; len(rest) >= entrySize; rest = rest[entrySize:] {
		if tag, id := le.Uint16(rest), le.Uint32(rest[4:])-uint32(from); tag != user && tag != group {
			moved = append(moved, rest[:entrySize]...)
		} else if id < sandbox.IDs {
			moved = le.AppendUint32(append(moved, rest[:4]...), id+uint32(to))
		}
	}
	return moved
}
