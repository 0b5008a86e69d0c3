package volume

import (
	"encoding/binary"
	"testing"

	"golang.org/x/sys/unix"
)

func TestNumberedHasEachNumber(t *testing.T) {
	for _, generations := range []map[uint32]uint32{{FirstNumbered: 7}, {inodesPerNumberedGroup: 1, 40_000_001: 1 << 31}, {LastNumbered: 3}} {
		dev, err := Numbered(t.Context(), [16]byte{1}, generations)
		check(t, err)
		t.Cleanup(func() { check(t, RemoveNumbered([]string{dev.Name()})) })
		defer dev.Close()
		fs, err := unix.Fsopen("ext4", unix.FSOPEN_CLOEXEC)
		check(t, err)
		defer unix.Close(fs)
		check(t, unix.FsconfigSetString(fs, "source", dev.Name()))
		check(t, unix.FsconfigSetFlag(fs, "ro"))
		check(t, unix.FsconfigCreate(fs))
		tree, err := unix.Fsmount(fs, unix.FSMOUNT_CLOEXEC, 0)
		check(t, err)
		defer unix.Close(tree)
		root, err := unix.Openat(tree, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
		check(t, err)
		defer unix.Close(root)
		for ino, generation := range generations {
			handle := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(nil, ino), generation)
			fd, err := unix.OpenByHandleAt(root, unix.NewFileHandle(1, handle), unix.O_PATH|unix.O_CLOEXEC)
			if err != nil {
				t.Fatalf("inode %d: %v", ino, err)
			}
			unix.Close(fd)
		}
	}
}
