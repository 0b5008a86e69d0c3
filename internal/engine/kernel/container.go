package kernel

// Container returns the address of the structure whose field of that name is at an address.
func (r *Reader) Container(structure, name string, address uint64) uint64 {
	return address - uint64(r.field(structure, name).offset)
}
