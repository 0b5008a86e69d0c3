package kernel

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cilium/ebpf/btf"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
)

// A directMap says where the kernel keeps the descriptor and the contents of page frame 0.
// Both places are chosen at random at each boot.
type directMap struct{ descriptors, contents, descriptorSize uint64 }

var direct = sync.OnceValues(func() (directMap, error) {
	m, err := findDirectMap()
	if err != nil {
		err = fmt.Errorf("find the kernel's direct map: %w", err)
	}
	return m, err
})

// LoadPages prepares for [Reader.Page], as [Load] does for other reads.
func LoadPages() error {
	_, err := direct()
	return err
}

// Page returns the address of the bytes that the struct page at descriptor stands for.
func (r *Reader) Page(descriptor uint64) uint64 {
	m, err := direct()
	if r.Err == nil {
		r.Err = err
	}
	if r.Err != nil {
		return 0
	}
	return m.contents + (descriptor-m.descriptors)/m.descriptorSize*page.Size
}

// findDirectMap looks at one page of its own in three ways. The page table gives its frame number,
// a pipe that it was lent to gives its descriptor, and its random contents give it away in the map.
func findDirectMap() (m directMap, err error) {
	var private, buffers, buffered uint64
	err = Offsets(map[string]*uint64{"file.private_data": &private, "pipe_inode_info.bufs": &buffers, "pipe_buffer.page": &buffered})
	if err != nil {
		return m, err
	}
	var descriptor *btf.Struct
	if types, _ := kernelTypes(); types.TypeByName("page", &descriptor) != nil {
		return m, errors.New("the kernel has no struct page")
	}
	own, err := unix.Mmap(-1, 0, page.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	if err != nil {
		return m, err
	}
	defer unix.Munmap(own) //nolint:errcheck // It is mapped.
	token := own[:copy(own, rand.Text())]
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return m, err
	}
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	// The pipe's reference also keeps the page in its frame.
	if _, err := unix.Vmsplice(pipe[1], []unix.Iovec{{Base: &own[0], Len: page.Size}}, 0); err != nil {
		return m, err
	}
	frame, err := frameOf(addressOf(own))
	if err != nil {
		return m, err
	}
	var r Reader
	file := r.File(pipe[0])
	m.descriptorSize = uint64(descriptor.Size)
	m.descriptors = r.Pointer(r.Pointer(r.Pointer(file+private)+buffers)+buffered) - frame*m.descriptorSize
	if r.Err != nil {
		return m, r.Err
	}
	// The map begins at a multiple of 1 GiB, and every struct file lies in it.
	const step, largestHost = 1 << 30, 1 << 46
	for m.contents = file &^ (step - 1); file-m.contents < largestHost; m.contents -= step {
		if bytes.Equal(new(Reader).Bytes(m.contents+frame*page.Size, len(token)), token) {
			return m, nil
		}
	}
	return m, errors.New("a known page is not in it")
}

func frameOf(address uint64) (uint64, error) {
	const frameBits = 55
	pagemap, err := os.Open("/proc/self/pagemap")
	if err != nil {
		return 0, err
	}
	defer pagemap.Close()
	var entry [8]byte
	_, err = pagemap.ReadAt(entry[:], int64(address/page.Size*8))
	return binary.NativeEndian.Uint64(entry[:]) & (1<<frameBits - 1), err
}
