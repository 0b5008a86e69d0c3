package volume

import (
	"os"

	"golang.org/x/sys/unix"
)

// SwapContent exchanges the sizes, bytes and reserved blocks of two files on one volume, and reads none of them.
// Each must have one name, and no extended attribute, whose block would be counted for the other.
// It changes their times and handles. Nothing else may swap on that volume meanwhile.
func SwapContent(a, b *os.File) error {
	const swapBoot = 0x6611 // EXT4_IOC_SWAP_BOOT swaps with an empty inode that is set aside for a boot loader.
	for _, f := range []*os.File{a, b, a} {
		if err := withFD(f, func(fd int) error { return unix.IoctlSetInt(fd, swapBoot, 0) }); err != nil {
			return os.NewSyscallError("swap the content of "+f.Name(), err)
		}
	}
	return nil
}
