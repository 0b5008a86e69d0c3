package fds

import (
	"bytes"
	"cmp"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// readBuffers returns the pieces that wait in the pipe behind fd, from the kernel's memory.
func readBuffers(fd, unread int) (pieces [][]byte, packets, ok bool) {
	const isPacket = 0x08
	if cmp.Or(kernel.Load(), kernel.LoadPages()) != nil {
		return nil, false, false
	}
	var r kernel.Reader
	pipe := r.Struct("pipe_inode_info", r.Field("file", r.File(fd), "private_data"))
	size, left := uint64(r.Struct("pipe_buffer", pipe.Number("bufs")).Size()), unread
	for n := pipe.Number("tail"); left > 0 && r.Err == nil; n++ {
		b := r.Struct("pipe_buffer", pipe.Number("bufs")+n&(pipe.Number("ring_size")-1)*size)
		length := int(b.Number("len"))
		if left -= length; left < 0 || uint64(len(pieces)) == pipe.Number("ring_size") {
			return nil, false, false
		}
		pieces, packets = append(pieces, r.Block(r.Page(b.Number("page"))+b.Number("offset"), length)), packets || b.Number("flags")&isPacket != 0
	}
	if !packets {
		pieces = [][]byte{bytes.Join(pieces, nil)}
	}
	return pieces, packets, r.Err == nil
}
