package sockets

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Only the kernel can send a message that comes from the kernel, and programs check the sender.
// So a cut works out which requests the unread messages answer, and a restore makes those again.
// For any other message the socket reports ENOBUFS, which is how netlink says that it has dropped some.

// saveNetlinkQueue saves a socket's unread messages.
func (c *capture) saveNetlinkQueue(fd int, n *Netlink) error {
	q := newQueueReader()
	if q == nil {
		return c.backlog(n.ID, "unread messages in a netlink socket")
	}
	sock := q.sock(fd)
	var dumping []byte // the request of a dump that is not over
	if q.Number(sock+q.dumping, 1) != 0 {
		header := q.Pointer(sock + q.dumpRequest)
		dumping = q.Bytes(header, int(q.Number(header, 4)))
	}
	var answers [][]syscall.NetlinkMessage
	for _, skb := range q.packets(sock + q.receiveQueue) {
		messages, err := syscall.ParseNetlinkMessage(q.payload(skb))
		if err != nil || q.Number(skb+q.control+q.netlinkGroup, 4) != 0 {
			n.Overrun = true
			continue
		}
		for _, m := range messages {
			last := len(answers) - 1
			if last >= 0 && continues(answers[last], m) {
				answers[last] = append(answers[last], m)
			} else if m.Header.Type != unix.NLMSG_NOOP {
				answers = append(answers, []syscall.NetlinkMessage{m})
			}
		}
	}
	for _, messages := range answers {
		request := requestFor(messages, dumping)
		if request != nil {
			n.Answers = append(n.Answers, Answer{Request: request, First: subjectOf(messages[0])})
			continue
		}
		// Unlike a listener, a program that waits for an answer may not expect ENOBUFS. It mostly reads in a moment.
		if c.failingSince.IsZero() || time.Since(c.failingSince) < hiddenPatience {
			return c.backlog(n.ID, "unread messages in a netlink socket")
		}
		n.Overrun = true
	}
	return q.Err
}

// continues reports whether m is the next part of a dump.
func continues(dump []syscall.NetlinkMessage, m syscall.NetlinkMessage) bool {
	last := dump[len(dump)-1].Header
	return last.Flags&m.Header.Flags&unix.NLM_F_MULTI != 0 && last.Seq == m.Header.Seq && last.Type != unix.NLMSG_DONE
}

// subjectOf returns a message's type and, for most, its family and interface.
func subjectOf(m syscall.NetlinkMessage) []byte {
	size := 8
	if m.Header.Type == unix.NLMSG_ERROR {
		size = 4 // The request follows the code.
	}
	return append(native.AppendUint16(nil, m.Header.Type), m.Data[:min(len(m.Data), size)]...)
}

// requestFor returns a request that changes nothing and is answered with these messages, or nil.
func requestFor(answer []syscall.NetlinkMessage, dumping []byte) []byte {
	const (
		newToGet = unix.RTM_GETLINK - unix.RTM_NEWLINK
		dump     = unix.NLM_F_REQUEST | unix.NLM_F_DUMP
	)
	h, body := answer[0].Header, answer[0].Data
	multi, over := h.Flags&unix.NLM_F_MULTI != 0, answer[len(answer)-1].Header.Type == unix.NLMSG_DONE
	switch {
	case multi && !over:
		return dumping
	case h.Type == unix.NLMSG_DONE: // any dump ends so
		return request(unix.RTM_GETLINK, dump, h.Seq, make([]byte, unix.SizeofIfInfomsg))
	case h.Type == unix.NLMSG_ERROR && len(body) >= unix.SizeofNlMsgerr && native.Uint32(body) == 0:
		// What is not marked as a request is only acknowledged.
		return request(native.Uint16(body[8:]), unix.NLM_F_ACK, h.Seq, nil)
	case h.Type == unix.RTM_NEWLINK && !multi && len(body) >= unix.SizeofIfInfomsg:
		link := make([]byte, unix.SizeofIfInfomsg)
		copy(link[4:8], body[4:]) // its index
		return request(unix.RTM_GETLINK, unix.NLM_F_REQUEST, h.Seq, link)
	case multi && fixedPart[h.Type] > 0 && len(body) > 0:
		filter := make([]byte, fixedPart[h.Type])
		mixed := slices.ContainsFunc(answer[:len(answer)-1], func(m syscall.NetlinkMessage) bool { return !bytes.HasPrefix(m.Data, body[:1]) })
		if !mixed {
			filter[0] = body[0] // the family
		}
		return request(h.Type+newToGet, dump, h.Seq, filter)
	}
	return nil
}

// fixedPart has the size of the structure that begins each kind of message in a dump.
var fixedPart = map[uint16]int{
	unix.RTM_NEWLINK: unix.SizeofIfInfomsg, unix.RTM_NEWADDR: unix.SizeofIfAddrmsg, unix.RTM_NEWROUTE: unix.SizeofRtMsg,
	unix.RTM_NEWNEIGH: unix.SizeofNdMsg, unix.RTM_NEWRULE: unix.SizeofRtMsg,
}

func request(typ, flags uint16, sequence uint32, body []byte) []byte {
	b := native.AppendUint32(nil, uint32(unix.SizeofNlMsghdr+len(body)))
	b = native.AppendUint16(native.AppendUint16(b, typ), flags)
	return append(native.AppendUint32(native.AppendUint32(b, sequence), 0), body...)
}

// refillNetlink queues a socket's answers again.
func refillNetlink(fd int, n *Netlink) error {
	overrun := n.Overrun
	if err := setInt(fd, unix.SO_RCVBUFFORCE, roomy); err != nil {
		return err
	}
	for i, a := range n.Answers {
		if err := send(fd, nil, a.Request, nil); err != nil {
			return err
		}
		if i == 0 { // The program can have begun to read only that.
			found, err := skipTo(fd, a.First)
			if err != nil {
				return err
			}
			overrun = overrun || !found
		}
	}
	if _, silent := n.option(unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS); overrun && !silent {
		return overflow(fd, n.Port)
	}
	return nil
}

// skipTo reads datagrams until the next has a message with the subject, and reports whether one has.
func skipTo(fd int, subject []byte) (bool, error) {
	for {
		// The kernel makes the later datagrams of a dump as large as the largest read, so these stay small.
		buf := make([]byte, unix.Getpagesize())
		n, _, err := unix.Recvfrom(fd, buf, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		if errors.Is(err, unix.EAGAIN) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("read an answer: %w", err)
		}
		messages, _ := syscall.ParseNetlinkMessage(buf[:n]) // One that is cut short is passed over.
		if slices.ContainsFunc(messages, func(m syscall.NetlinkMessage) bool { return bytes.Equal(subjectOf(m), subject) }) {
			return true, nil
		}
		if _, _, err := unix.Recvfrom(fd, buf, unix.MSG_DONTWAIT); err != nil {
			return false, fmt.Errorf("read an answer: %w", err)
		}
	}
}

// overflow leaves ENOBUFS pending. It fills the socket with messages that mean nothing, and asks the kernel for one more.
func overflow(fd int, port uint32) error {
	filler, err := newSocket(kind{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE})
	if err != nil {
		return err
	}
	defer unix.Close(filler)
	for err = setInt(fd, unix.SO_RCVBUFFORCE, 0); err == nil; {
		err = unix.Sendto(filler, request(unix.NLMSG_NOOP, 0, 0, nil), unix.MSG_DONTWAIT, &unix.SockaddrNetlink{Pid: port})
	}
	if !errors.Is(err, unix.EAGAIN) {
		return fmt.Errorf("fill the queue: %w", err)
	}
	return send(fd, nil, request(unix.NLMSG_NOOP, unix.NLM_F_ACK, 0, nil), nil)
}
