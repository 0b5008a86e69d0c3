package sysv

import (
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// peekMessages reads the count messages of a queue in the calling thread's namespace from the kernel's memory.
func (q *Queue) peekMessages(count int) error {
	if kernel.Load() != nil {
		return tracee.Unsupported("a message that is over %s", sizeLimit)
	}
	var r kernel.Reader
	semaphores := r.Struct("ipc_ids", r.Task(pidns.HostPID(unix.Gettid()), 0).Follow("nsproxy", "nsproxy").Follow("ipc_ns", "ipc_namespace").At("ids"))
	queues := r.Struct("ipc_ids", semaphores.Address+uint64(semaphores.Size()))
	queue := r.Struct("msg_queue", lookUp(&r, queues.Number("ipcs_idr.idr_rt.xa_head"), uint64(q.ID)%(1<<indexBits)))
	q.Messages = nil
	for _, m := range queue.List("q_messages", "msg_msg", "m_list") {
		size, data := int(m.Number("m_ts")), []byte{}
		for part := m; r.Err == nil; part = part.Follow("next", "msg_msgseg") { // Each takes a page at most, with its header.
			if data = append(data, r.Bytes(part.Address+uint64(part.Size()), min(size-len(data), page.Size-part.Size()))...); len(data) == size {
				break
			}
		}
		q.Messages = append(q.Messages, Message{int64(m.Number("m_type")), data})
	}
	if r.Err == nil && (len(q.Messages) != count || int(queue.Number("q_perm.id")) != q.ID) {
		return fmt.Errorf("the kernel does not show message queue %d", q.ID)
	}
	return r.Err
}

// lookUp returns the entry at an index of the kernel's xarray with that head.
func lookUp(r *kernel.Reader, entry, index uint64) uint64 {
	const tagBits, nodeTag = 3, 2
	for entry&tagBits == nodeTag && r.Err == nil {
		node := r.Struct("xa_node", entry-nodeTag)
		slots := uint64(max(len(node.Bytes("slots"))/8, 1))
		entry = r.Pointer(node.At("slots") + 8*(index>>node.Number("shift")%slots))
	}
	return entry
}
