package stage

import (
	"unsafe"

	"github.com/stet-run/stet/internal/base/page"
)

// Buffer returns n bytes that start on a page boundary. Pages written from such
// a buffer reach the disk without another copy.
func Buffer(n int) []byte {
	p := make([]byte, n+page.Size)
	return p[(page.Size-misalignment(p))%page.Size:][:n:n]
}

func aligned(p []byte) bool { return misalignment(p) == 0 }

func misalignment(p []byte) uintptr {
	return uintptr(unsafe.Pointer(unsafe.SliceData(p))) % page.Size
}
