package restart

import (
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A stop cuts short a transfer that has moved some of its bytes: a blocking write to a
// pipe, or a read from /dev/zero. The kernel cannot restart that, and the program has no
// reason to expect it: dd would write a shorter file. This file works out what is left
// of such a call, and continuation.go has the thread make it.

const (
	// largestTransfer is the most that the kernel moves in one call.
	largestTransfer = 0x7ffff000
	mostVectors     = 1024
	vectorSize      = 16
)

// A form is how a call names its bytes.
type form int

const (
	plain     form = iota // A descriptor, a buffer and a length.
	placed                // The same, and an offset.
	vectored              // A descriptor, vectors and their number.
	inMessage             // A descriptor and a msghdr.
	fromFile              // As sendfile does.
	bare                  // A buffer and a length.
	spread                // As vectored, and an offset or -1.
	several               // A descriptor, mmsghdrs and their number. It counts messages, not bytes.
	between               // As splice does: a source, a target in the third argument, and the length and flags in the last two.
)

// A transfer describes a call that moves bytes.
type transfer struct {
	form  form
	sends bool
	flags int // The index of the argument that holds MSG_ flags, or 0.
}

var transfers = map[uint32]transfer{
	unix.SYS_READ: {plain, false, 0}, unix.SYS_WRITE: {plain, true, 0},
	unix.SYS_RECVFROM: {plain, false, 3}, unix.SYS_SENDTO: {plain, true, 3},
	unix.SYS_READV: {vectored, false, 0}, unix.SYS_WRITEV: {vectored, true, 0},
	unix.SYS_RECVMSG: {inMessage, false, 2}, unix.SYS_SENDMSG: {inMessage, true, 2},
	unix.SYS_PREAD64: {placed, false, 0}, unix.SYS_SENDFILE: {fromFile, true, 0}, unix.SYS_GETRANDOM: {bare, false, 0},
	unix.SYS_PREADV: {spread, false, 0}, unix.SYS_PREADV2: {spread, false, 0}, unix.SYS_PWRITEV2: {spread, true, 0},
	unix.SYS_RECVMMSG: {several, false, 3}, unix.SYS_SENDMMSG: {several, true, 3},
	unix.SYS_SPLICE: {between, true, 0}, unix.SYS_COPY_FILE_RANGE: {between, true, 0},
}

// A rest is the call that completes a transfer.
type rest struct {
	transfer
	nr   uint32
	args [4]uint64
	last [2]uint64 // The fifth and sixth, which only the form between changes.
	// vectors replace those that args lead to, in the forms that have any.
	vectors []byte
	// The call waits for the poll events in ready, but no longer than a timeout that is
	// not zero. Those in ends mean that the original would have returned.
	ready, ends int16
	timeout     unix.Timespec
	// mustPoll says that the call itself would not keep that timeout.
	mustPoll bool
	// mustCheck says that a poll is of no use unless it is known afterwards whether the descriptor still names its file.
	mustCheck     bool
	socket, local bool   // It is on a socket, and on a Unix one.
	moved         uint64 // By the call before.
	// part, unless nil, must come first. It is the rest of the last message that a sendmmsg has counted.
	part *rest
}

// LeavingTransfer reports whether the thread is on its way out of a transfer of some bytes.
func (t *Thread) LeavingTransfer() bool {
	nr, _ := splitCall(t.Regs)
	_, ok := transfers[nr]
	return ok && !t.JobStopped && int64(t.Regs.Rax) > 0
}

// finishTransfer sends a thread whose transfer the stop has cut short on to the rest of
// it. Where a filter of the program's own would object to that, the short count stands,
// as it does after SIGSTOP.
func (t *Thread) finishTransfer() error {
	r := t.restOfTransfer()
	if r == nil {
		return nil
	} else if r.part != nil {
		return t.finishMessages(*r)
	}
	return t.enterContinuation(t.waysFor(r))
}

// waysFor lists the ways to make r, best first.
func (t *Thread) waysFor(r *rest) (ways []rest) {
	if !r.local || !r.sends { // The poll of a Unix socket shows no shutdown for writing.
		ways = append(ways, *r)
		ways[0].mustCheck = t.Process.HasSiblings()
	}
	if quiet := r.asSendmsg(); quiet != nil {
		ways = append(ways, *quiet)
	} else if !r.mustPoll {
		ways = append(ways, *r)
		ways[len(ways)-1].ready = 0
	}
	return append(ways, *r)
}

// restOfTransfer returns what is left of a transfer that would not have ended by itself, or nil.
func (t *Thread) restOfTransfer() *rest {
	if !t.LeavingTransfer() {
		return nil
	}
	nr, _ := splitCall(t.Regs)
	r := &rest{transfer: transfers[nr], nr: nr, args: amd64.Arguments(t.Regs), last: [2]uint64{t.Regs.R8, t.Regs.R9}, moved: t.Regs.Rax}
	if !r.skip(t.Process, t.Regs.Rax) || !r.wouldHaveFinished(t.Process) || t.mayEndShort(nr) || r.part != nil && !r.part.wouldHaveFinished(t.Process) {
		return nil
	}
	return r
}

// asSendmsg returns a rest that waits in the call itself if r is one write to a socket. That is a sendmsg, since the
// original would raise no SIGPIPE once it has moved some bytes. A sendfile or sendmmsg is several writes, and would.
func (r *rest) asSendmsg() *rest {
	if !r.socket || !r.sends || r.form == fromFile || r.form == several {
		return nil
	}
	direct := &rest{transfer: transfers[unix.SYS_SENDMSG], nr: unix.SYS_SENDMSG, last: r.last, args: [4]uint64{r.args[0], 0, unix.MSG_NOSIGNAL}, vectors: r.vectors}
	if r.flags != 0 {
		direct.args[2] |= r.args[r.flags]
	}
	if r.form == plain {
		direct.vectors = amd64.Words(r.args[1], r.args[2])
	}
	return direct
}

// mayEndShort reports whether the last two arguments of a call, which its rest would inherit, let it return early.
func (t *Thread) mayEndShort(nr uint32) bool {
	switch nr {
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		return t.Regs.R9&unix.RWF_NOWAIT != 0
	case unix.SYS_RECVMMSG:
		// Only a message ends it after its timeout. The rest would start that again, and might wait for one more for ever.
		return t.Regs.R8 != 0
	}
	return false
}

// skip takes the bytes that have moved off the call, and reports whether any are left.
func (r *rest) skip(p Process, moved uint64) bool {
	shorten := func(length *uint64) bool {
		whole := *length
		*length -= moved
		return moved < whole && whole <= largestTransfer
	}
	switch r.form {
	case bare:
		r.args[0] += moved
		return shorten(&r.args[1])
	case fromFile:
		r.args[3] = min(r.args[3], largestTransfer)
		return shorten(&r.args[3])
	case between:
		r.last[0] = min(r.last[0], largestTransfer)
		return shorten(&r.last[0])
	case several:
		return r.skipMessages(p, moved)
	case spread:
		if r.args[3] != math.MaxUint64 {
			r.args[3] += moved
		}
		fallthrough
	case vectored:
		return r.skipVectors(p, r.args[1], uint64(uint32(r.args[2])), moved)
	case inMessage:
		var header [unix.SizeofMsghdr]byte
		_, err := p.ReadAt(header[:], int64(r.args[1]))
		// Control messages go with the first bytes. A receiver's room for more is no longer known.
		return err == nil && (r.sends || le.Uint64(header[32:]) == 0) && r.skipVectors(p, le.Uint64(header[16:]), le.Uint64(header[24:]), moved)
	case placed:
		r.args[3] += moved
	}
	r.args[1] += moved
	return shorten(&r.args[2])
}

// skipMessages takes messages off the call.
func (r *rest) skipMessages(p Process, moved uint64) bool {
	count := uint64(uint32(r.args[2]))
	if r.sends {
		count = min(count, mostVectors)
	}
	r.args[1], r.args[2] = r.args[1]+messageSize*moved, count-moved
	last, length := r.args[1]-messageSize, make([]byte, 4)
	if _, err := p.ReadAt(length, int64(last+lengthAt)); err != nil {
		return false
	}
	part := &rest{transfer: transfers[unix.SYS_SENDMSG], nr: unix.SYS_SENDMSG, last: r.last, args: [4]uint64{r.args[0], last, r.args[3]}, moved: uint64(le.Uint32(length))}
	if r.sends && part.skip(p, part.moved) {
		r.part = part
	}
	return moved < count || r.part != nil
}

func (r *rest) skipVectors(p Process, addr, count, moved uint64) bool {
	vectors := make([]byte, min(count, mostVectors)*vectorSize)
	if _, err := p.ReadAt(vectors, int64(addr)); err != nil {
		return false
	}
	r.vectors = vectorsAfter(vectors, moved)
	return len(r.vectors) > 0
}

// vectorsAfter returns the vectors for what one call would move after that many bytes.
func vectorsAfter(vectors []byte, moved uint64) (after []byte) {
	for at := uint64(0); len(vectors) > 0; vectors = vectors[vectorSize:] {
		base, length := le.Uint64(vectors), min(le.Uint64(vectors[8:]), largestTransfer-at)
		if done := max(moved, at) - at; done < length {
			after = append(after, amd64.Words(base+done, length-done)...)
		}
		at += length
	}
	return after
}

// wouldHaveFinished reports whether only a signal, a timeout or an error ends the
// transfer early, and notes what it waits for.
func (r *rest) wouldHaveFinished(p Process) bool {
	if r.form == bare {
		return true
	}
	fd, err := p.CopyFD(int(int32(r.args[0])))
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	if r.form == between {
		return r.nr == unix.SYS_COPY_FILE_RANGE || r.drainsPipe(p, fd)
	}
	var st unix.Stat_t
	mode, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	if err != nil || unix.Fstat(fd, &st) != nil || r.form == fromFile && !r.fileHasMore(p) {
		return false
	}
	const memoryDevices = 1 // The zero, full and random devices, which never sleep.
	switch kind := st.Mode & unix.S_IFMT; {
	case kind == unix.S_IFCHR && unix.Major(st.Rdev) == memoryDevices, kind == unix.S_IFREG && r.form == fromFile:
		return true
	case mode&unix.O_NONBLOCK != 0:
		return false
	case kind == unix.S_IFSOCK:
		return r.waitsOnSocket(fd)
	case kind == unix.S_IFCHR && !r.sends:
		return r.waitsOnTerminal(fd)
	default:
		r.ready = unix.POLLOUT
		return r.sends && (kind == unix.S_IFCHR || kind == unix.S_IFIFO && r.form != fromFile)
	}
}

// drainsPipe reports whether a splice from source has left bytes in a pipe that it would have waited to pass on.
// Any other ends with what there is, or what fits. The rest waits in the call, and for its target alone.
func (r *rest) drainsPipe(p Process, source int) bool {
	target, err := p.CopyFD(int(int32(r.args[2])))
	if err != nil {
		return false
	}
	defer unix.Close(target)
	isPipe := func(fd int) bool { _, err := unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0); return err == nil }
	mode, err := unix.FcntlInt(uintptr(target), unix.F_GETFL, 0)
	unread, _ := unix.IoctlGetInt(source, unix.TIOCINQ) // It is 0 after an error.
	r.last[1] |= unix.SPLICE_F_NONBLOCK
	return err == nil && mode&unix.O_NONBLOCK == 0 && unread > 0 && !isPipe(target)
}

// fileHasMore reports whether sendfile has stopped before the end of its file.
func (r *rest) fileHasMore(p Process) bool {
	fd, err := p.CopyFD(int(int32(r.args[1])))
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	at, err := unix.Seek(fd, 0, unix.SEEK_CUR)
	if r.args[2] != 0 {
		var offset [8]byte
		_, err = p.ReadAt(offset[:], int64(r.args[2]))
		at = int64(min(le.Uint64(offset[:]), math.MaxInt64))
	}
	var st unix.Stat_t
	return err == nil && unix.Fstat(fd, &st) == nil && at < st.Size
}

// needsOnly shortens the rest of a read that returns once it has least bytes, and reports whether it lacks any.
// The rest then returns when it is full, where it would otherwise wait for as many again.
func (r *rest) needsOnly(least uint64) bool {
	if r.moved >= least {
		return false
	}
	lacking := least - r.moved
	if r.vectors == nil {
		r.args[2] = min(r.args[2], lacking)
	}
	for v := range slices.Chunk(r.vectors, vectorSize) {
		length := min(le.Uint64(v[8:]), lacking)
		le.PutUint64(v[8:], length)
		lacking -= length
	}
	return true
}

// rawModes returns VMIN and VTIME if fd is a terminal whose reads keep to them.
func rawModes(fd int) (least uint64, timeout time.Duration, ok bool) {
	modes, err := unix.IoctlGetTermios(fd, unix.TCGETS)
	if err != nil || modes.Lflag&unix.ICANON != 0 {
		return 0, 0, false
	}
	if _, err := unix.IoctlGetUint32(fd, unix.TIOCGPTN); err == nil { // A master shows the modes of its slave.
		return 0, 0, false
	}
	return uint64(modes.Cc[unix.VMIN]), time.Duration(modes.Cc[unix.VTIME]) * time.Second / 10, true
}

func (r *rest) waitsOnTerminal(fd int) bool {
	const mostAwaited = 64 // The kernel's buffer for one round of a read.
	least, timeout, ok := rawModes(fd)
	if timeout != 0 { // It runs from each byte on, and the rest would start it only with the next.
		r.ready, r.timeout, r.mustPoll = unix.POLLIN, unix.NsecToTimespec(int64(timeout)), true
	}
	return ok && r.needsOnly(min(least, mostAwaited))
}

func (r *rest) waitsOnSocket(fd int) bool {
	var flags uint64
	if r.flags != 0 {
		flags = r.args[r.flags]
	}
	// An error that follows some bytes is left for the next call, and so is SIGPIPE.
	option, waits := unix.SO_SNDTIMEO, flags&(unix.MSG_DONTWAIT|unix.MSG_FASTOPEN|unix.MSG_ZEROCOPY) == 0
	r.ready, r.ends = unix.POLLOUT, unix.POLLERR|unix.POLLHUP
	if !r.sends {
		option, r.ready, r.ends = unix.SO_RCVTIMEO, unix.POLLIN, unix.POLLERR
	}
	if r.form == several && !r.sends {
		waits = flags&(unix.MSG_WAITFORONE|unix.MSG_DONTWAIT|unix.MSG_OOB|unix.MSG_ERRQUEUE) == 0
		forgetInterruption(fd)
	} else if !r.sends {
		least, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT) // It is 0 after an error.
		waits = flags&(unix.MSG_DONTWAIT|unix.MSG_PEEK|unix.MSG_OOB|unix.MSG_ERRQUEUE) == 0 && (flags&unix.MSG_WAITALL != 0 || r.needsOnly(uint64(least)))
		if least > 1 {
			r.ready = 0 // A poll would wait for that many more.
		}
	}
	if style, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); !waits || err != nil || style != unix.SOCK_STREAM && r.form != several {
		return false
	}
	r.socket, r.local = true, isUnixSocket(fd)
	timeout, err := unix.GetsockoptTimeval(fd, unix.SOL_SOCKET, option)
	if err == nil {
		r.timeout = unix.Timespec{Sec: timeout.Sec, Nsec: timeout.Usec * 1000}
	}
	return err == nil
}

// forgetInterruption takes away the error that some kernels leave in a socket whose recvmmsg was interrupted. The next call would fail with it.
func forgetInterruption(fd int) {
	var r kernel.Reader // Asking the socket would take any other error away too.
	failure := r.Field("sock", r.Field("socket", r.Field("file", r.File(fd), "private_data"), "sk"), "sk_err")
	if -failure == amd64.RestartSys || -failure == amd64.Interrupted {
		_, _ = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	}
}

// IsTransfer reports whether the call nr moves bytes or messages, and so may end short.
func IsTransfer(nr uint32) bool {
	_, ok := transfers[nr]
	return ok
}

// FilesOf returns how many descriptors the transfer nr may wait on: its first argument, and then its third. It is 0 for other calls.
func FilesOf(nr uint32) int {
	switch transfer, ok := transfers[nr]; {
	case !ok || transfer.form == bare:
		return 0
	case transfer.form == between:
		return 2
	}
	return 1
}

// TransferWasCutShort reports whether the thread is leaving a transfer that would not have ended by itself.
func (t *Thread) TransferWasCutShort() bool { return t.restOfTransfer() != nil }
