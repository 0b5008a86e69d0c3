package kernel

import (
	"sync"

	"github.com/cilium/ebpf/btf"
)

// overlayTypes are those of the overlay file system, where it is a module.
var overlayTypes = sync.OnceValues(func() (*btf.Spec, error) { return btf.LoadKernelModuleSpec("overlay") })

// Enumerator returns a constant of the running kernel, from the first of enums that it has.
func Enumerator(name string, enums ...string) (value uint64, found bool) {
	types, err := kernelTypes()
	for _, enumName := range enums {
		var enum *btf.Enum
		if err != nil || types.TypeByName(enumName, &enum) != nil {
			continue
		}
		for _, v := range enum.Values {
			if v.Name == name {
				return v.Value, true
			}
		}
	}
	return 0, false
}

// Field returns a field of up to 8 bytes of the structure at an address, without copying the rest.
func (r *Reader) Field(structure string, address uint64, name string) uint64 {
	f := r.field(structure, name)
	return r.Number(address+uint64(f.offset), min(f.size, 8))
}

// Bits is like Field for a bit field of up to 24 bits.
func (r *Reader) Bits(structure string, address uint64, name string) uint64 {
	f := r.field(structure, name)
	return r.Number(address+uint64(f.offset), 4) >> f.shift & (1<<f.bits - 1)
}
