package sysv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/tracee/inject"
)

// A Queue is a System V message queue.
type Queue struct {
	Object
	Capacity uint64
	Messages []Message `cbor:",omitempty"`
}

func (ns *namespace) saveQueues(st *State) error {
	var status queueStatus // also has room for struct msginfo
	last, err := msgctl(0, msgInfo, &status)
	if err != nil {
		return fmt.Errorf("list message queues: %w", err)
	}
	stat := func(index int) (int, error) { return msgctl(index, msgStatAny, &status) }
	return each(last, stat, func(id int) error {
		if err := ns.charge(int64(status.bytes)); err != nil {
			return err
		}
		q := &Queue{Object: ns.object(id, status.perm), Capacity: status.capacity}
		st.Queues = append(st.Queues, q)
		err := q.saveMessages(&status)
		if errors.Is(err, unix.EINVAL) { // The kernel copies no message that is over the present limit.
			err = q.peekMessages(int(status.count))
		}
		return err
	})
}

func (q *Queue) saveMessages(status *queueStatus) error {
	buf := make([]byte, typeSize+status.bytes)
	for i := range int(status.count) {
		n, err := msgrcv(q.ID, buf, i, msgCopy|unix.IPC_NOWAIT)
		if err != nil {
			return fmt.Errorf("copy from message queue %d: %w", q.ID, err)
		}
		q.Messages = append(q.Messages, Message{int64(binary.NativeEndian.Uint64(buf)), bytes.Clone(buf[typeSize:][:n])})
	}
	return nil
}

func (ns *namespace) restoreQueue(q *Queue) error {
	err := ns.create("msg", q.Object, inject.NewCall(unix.SYS_MSGGET, q.Key, createFlags))
	if err == nil {
		for _, m := range q.Messages {
			err = errors.Join(err, msgsnd(q.ID, append(binary.NativeEndian.AppendUint64(nil, uint64(m.Type)), m.Data...)))
		}
		_, errSet := msgctl(q.ID, unix.IPC_SET, &queueStatus{perm: ns.permissions(q.Object), capacity: q.Capacity})
		err = errors.Join(err, errSet)
	}
	if err != nil {
		return fmt.Errorf("message queue %d: %w", q.ID, err)
	}
	return nil
}
