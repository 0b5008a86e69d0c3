package xattr

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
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

// moveIDs returns an ACL with its ids translated. It leaves out the ids that are not the sandbox's.
func moveIDs(acl []byte, move translation) []byte {
	const headerSize, entrySize, user, group = 4, 8, 2, 8
	le := binary.LittleEndian
	moved := slices.Clone(acl[:min(len(acl), headerSize)])
	for rest := acl[len(moved):]; len(rest) >= entrySize; rest = rest[entrySize:] {
		if tag := le.Uint16(rest); tag != user && tag != group {
			moved = append(moved, rest[:entrySize]...)
		} else if id, ok := move(le.Uint32(rest[4:])); ok {
			moved = le.AppendUint32(append(moved, rest[:4]...), id)
		}
	}
	return moved
}
