// Package kernel reads the running kernel's own structures, for state that no system call shows.
//
// It needs a kernel that describes its types (BTF) and is not locked down. Its BPF programs
// are attached to nothing, and run only when this process calls them. They take no lock, so
// whoever could change a structure must be stopped.
package kernel

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cilium/ebpf/btf"
)

// kernelTypes is kept, because a first use of some fields may come in a pause.
var kernelTypes = sync.OnceValues(btf.LoadKernelSpec)

// Offsets sets each variable to where its field is in the running kernel's struct. A field is
// given as "struct.member.member", with "|" between the names that it has in different releases.
func Offsets(fields map[string]*uint64) error {
	types, err := kernelTypes()
	if err != nil {
		return fmt.Errorf("read the kernel's types: %w", err)
	}
	for field, offset := range fields {
		found := false
		for name := range strings.SplitSeq(field, "|") {
			if *offset, found = offsetOf(types, name); found {
				break
			}
		}
		if !found {
			err = errors.Join(err, fmt.Errorf("the kernel has no %s", field))
		}
	}
	return err
}

func offsetOf(types *btf.Spec, name string) (offset uint64, found bool) {
	_, m, found := resolve(types, name)
	return uint64(m.Offset.Bytes()), found
}

// resolve returns a field's type, and the field with its offset from the outermost structure.
func resolve(types *btf.Spec, name string) (t btf.Type, m btf.Member, found bool) {
	names := strings.Split(name, ".")
	var outer *btf.Struct
	if types.TypeByName(names[0], &outer) != nil {
		return nil, m, false
	}
	t = outer
	for _, name := range names[1:] {
		inner, ok := member(t, name)
		if !ok {
			return nil, m, false
		}
		inner.Offset += m.Offset
		t, m = inner.Type, inner
	}
	return t, m, true
}

// findField returns nil if the kernel has the member under none of its names.
func findField(structure, names string) *field {
	types, err := kernelTypes()
	if err == nil && strings.HasPrefix(structure, "ovl_") {
		if module, err := overlayTypes(); err == nil {
			types = module
		}
	}
	if err != nil {
		return nil
	}
	for name := range strings.SplitSeq(names, "|") {
		if t, m, found := resolve(types, strings.TrimSuffix(structure+"."+name, ".")); found {
			size, _ := btf.Sizeof(t) // A member has one.
			return &field{int(m.Offset.Bytes()), size, int(m.Offset % 8), int(m.BitfieldSize)}
		}
	}
	return nil
}

// member also looks inside members that have no name.
func member(t btf.Type, name string) (btf.Member, bool) {
	var members []btf.Member
	switch t := btf.UnderlyingType(t).(type) {
	case *btf.Struct:
		members = t.Members
	case *btf.Union:
		members = t.Members
	}
	for _, m := range members {
		if m.Name == name {
			return m, true
		} else if m.Name != "" {
			continue
		}
		if inner, ok := member(m.Type, name); ok {
			inner.Offset += m.Offset
			return inner, true
		}
	}
	return btf.Member{}, false
}
