package fds

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/fds/tty"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/script"
)

// A Pipe is a pipe or the buffer of a FIFO.
type Pipe struct {
	// FIFO is a name of the FIFO, or zero for a pipe.
	FIFO     fileref.ID `cbor:",omitempty"`
	Capacity int
	// Data is what waits in it: one piece, or one for each packet.
	Data    [][]byte `cbor:",omitempty"`
	Packets bool     `cbor:",omitempty"`
	// Mode, UID and GID say who may open a pipe again through /proc.
	Mode, UID, GID uint32 `cbor:",omitempty"`
}

// A PipeEnd is a description of a pipe or FIFO.
type PipeEnd struct {
	// Pipe is an index into State.Pipes.
	Pipe int
	// Unwoken marks a reader of a FIFO that has not seen its last writer leave.
	Unwoken bool `cbor:",omitempty"`
}

type livePipe struct {
	Pipe
	ends   []*description
	unread int
	reader *description // nil if it has none
}

func (c *capture) addPipeEnd(d *description, fd int, st *unix.Stat_t) (err error) {
	d.Kind, d.Pipe = KindPipe, &PipeEnd{}
	if d.Flags&fileref.LargeFile != 0 { // which open sets and pipe does not
		link, err := c.files.Readlink(fd)
		if err == nil && !strings.HasPrefix(link.Text, "pipe:") {
			d.File, err = c.files.AddKnown(fd, st, link)
			d.Pipe.Unwoken = d.Flags&unix.O_ACCMODE == unix.O_RDONLY && tty.Poll(fd, 0)&unix.POLLHUP == 0
		}
		if err != nil {
			return err
		}
	}
	p, known := c.joinPipe(d, st)
	if known {
		return nil
	}
	if p.Capacity, err = unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0); err != nil {
		return fmt.Errorf("F_GETPIPE_SZ: %w", err)
	}
	p.unread, err = unix.IoctlGetInt(fd, unix.TIOCINQ)
	return err
}

// joinPipe adds d to the ends of its pipe, and reports whether that had any.
func (c *capture) joinPipe(d *description, st *unix.Stat_t) (*livePipe, bool) {
	c.mu.Lock()
	p, known := c.pipes[d.inode]
	if !known {
		p = &livePipe{Pipe: Pipe{FIFO: d.File, Mode: st.Mode &^ unix.S_IFMT, UID: c.innerID(st.Uid), GID: c.innerID(st.Gid)}}
		c.pipes[d.inode] = p
	}
	p.ends = append(p.ends, d)
	p.Packets = p.Packets || d.Flags&unix.O_DIRECT != 0
	if d.Flags&unix.O_ACCMODE != unix.O_WRONLY {
		p.reader = d
	}
	c.mu.Unlock()
	return p, known
}

func (c *capture) capturePipes() error {
	var all, filled []*livePipe
	for _, d := range ofKind(c.descs, KindPipe) {
		p := c.pipes[d.inode]
		if d != p.ends[0] {
			continue
		}
		for _, end := range p.ends {
			end.Pipe.Pipe = len(all)
		}
		if all = append(all, p); p.unread > 0 {
			filled = append(filled, p)
		}
	}
	err := parallel.Each(filled, 4, func(p *livePipe) error {
		if err := p.peek(); err != nil {
			return fmt.Errorf("%v: copy the pipe's content: %w", p.ends[0].slot, err)
		}
		return nil
	})
	c.state.Pipes = make([]Pipe, len(all))
	for i, p := range all {
		c.state.Pipes[i] = p.Pipe
	}
	return err
}

// peek copies the content, and leaves it in the pipe.
func (p *livePipe) peek() error {
	end, err := cmp.Or(p.reader, p.ends[0]).slot.take()
	if err != nil {
		return err
	}
	defer unix.Close(end)
	var spare [2]int
	if err := unix.Pipe2(spare[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return err
	}
	defer closeAll(spare[:])
	if p.reader != nil {
		return p.copyOut(end, spare)
	}
	// What was left unread waits for the next reader to open it. One of ours would wake the writers, and spare them an EPIPE.
	if pieces, packets, ok := readBuffers(end, p.unread); ok {
		p.Data, p.Packets = pieces, p.Packets || packets
		return p.makeRoom(spare[1])
	} else if p.FIFO == 0 {
		return nil
	}
	reader, err := unix.Open(fileref.SelfLink(end), unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(reader)
	return p.copyOut(reader, spare)
}

// copyOut reads the content from a duplicate of the pipe's buffers.
func (p *livePipe) copyOut(source int, spare [2]int) error {
	if _, err := unix.FcntlInt(uintptr(spare[1]), unix.F_SETPIPE_SZ, p.Capacity); err != nil {
		return err
	}
	n, err := unix.Tee(source, spare[1], max(p.Capacity, p.unread), unix.SPLICE_F_NONBLOCK)
	if err != nil {
		return err
	}
	if int(n) < p.unread {
		return fmt.Errorf("got %d of %d bytes", n, p.unread)
	}
	// A read stops at the end of a packet.
	for buf := make([]byte, n); len(buf) > 0; {
		n, err := unix.Read(spare[0], buf)
		if err != nil {
			return err
		}
		p.Data, buf = append(p.Data, buf[:n]), buf[n:]
	}
	p.Packets = p.Packets || len(p.Data) > 1
	return p.makeRoom(spare[1])
}

// makeRoom raises the capacity to what fill needs, as far as the host grants it to a spare pipe. A splice can put more than a page in a slot.
func (p *Pipe) makeRoom(spare int) error {
	need := 0
	for _, piece := range p.Data {
		need += int(page.Ceil(uint64(len(piece))))
	}
	if need <= p.Capacity {
		return nil
	}
	if _, err := unix.FcntlInt(uintptr(spare), unix.F_SETPIPE_SZ, need); err != nil {
		return fmt.Errorf("it is more than this host lets a pipe take: %w", obstacle.Busy)
	}
	p.Capacity = need
	return nil
}

// fill sets up an empty pipe through a description that may write. It changes its flags.
func (p *Pipe) fill(fd int) error {
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, p.Capacity); err != nil {
		return fmt.Errorf("set a pipe's size to %d: %w", p.Capacity, err)
	}
	flags, pieces := unix.O_NONBLOCK|unix.O_DIRECT, p.Data
	if !p.Packets {
		flags, pieces = unix.O_NONBLOCK, [][]byte{bytes.Join(p.Data, nil)}
	}
	if _, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, flags); err != nil {
		return err
	}
	for _, piece := range pieces {
		if n, err := unix.Write(fd, piece); n < len(piece) {
			return fmt.Errorf("refill a pipe: wrote %d of %d bytes: %w", n, len(piece), errors.Join(err, unix.ENOSPC))
		}
	}
	return nil
}

// createPipes makes every pipe and its ends. It works in parts, since init holds two descriptors of each meanwhile.
func (r *Restorer) createPipes() error {
	const part = 200
	ends := map[int][]int{}
	for _, i := range r.ofKind(KindPipe) {
		n := r.state.Descs[i].Pipe.Pipe / part
		ends[n] = append(ends[n], i)
	}
	for from := 0; from < len(r.state.Pipes); from += part {
		if err := r.createSomePipes(from, r.state.Pipes[from:min(from+part, len(r.state.Pipes))], ends[from/part]); err != nil {
			return err
		}
	}
	return nil
}

// createSomePipes makes the pipes from that index on, and the descriptions that are their ends.
func (r *Restorer) createSomePipes(from int, pipes []Pipe, ends []int) error {
	var s script.Script
	var fifos []fileref.Request
	pairs := make([][]byte, len(pipes))
	for i, p := range pipes {
		if p.FIFO == 0 {
			pairs[i] = make([]byte, 8)
			s.Add("pipe", unix.SYS_PIPE2, pairs[i], 0)
		} else {
			fifos = append(fifos, fileref.Request{ID: p.FIFO, Flags: unix.O_RDONLY | unix.O_NONBLOCK}, fileref.Request{ID: p.FIFO, Flags: unix.O_WRONLY})
		}
	}
	if _, err := s.Run(r.init); err != nil {
		return err
	}
	opened, err := r.opener.OpenAll(r.init, fifos)
	if err != nil {
		return err
	}
	// Until all ends exist, init holds a reader and a writer of each pipe.
	first := make([][2]int, len(pipes))
	var readers, writers []int
	for i, p := range pipes {
		if p.FIFO == 0 {
			first[i] = [2]int{int(binary.NativeEndian.Uint32(pairs[i])), int(binary.NativeEndian.Uint32(pairs[i][4:]))}
			s.Add("chown a pipe", unix.SYS_FCHOWN, first[i][0], int(p.UID), int(p.GID))
			s.Add("chmod a pipe", unix.SYS_FCHMOD, first[i][0], int(p.Mode))
		} else {
			first[i], opened = [2]int(opened), opened[2:]
		}
		readers, writers = append(readers, first[i][0]), append(writers, first[i][1])
		if err := r.withCopy(first[i][1], p.fill); err != nil {
			return err
		}
	}
	if _, err := s.Run(r.init); err != nil {
		return err
	}

	var reopened, early, late []int
	for _, i := range ends {
		switch d := &r.state.Descs[i]; {
		case d.File == 0 && d.Flags&fileref.LargeFile == 0:
			r.copies[i], err = r.init.TakeFD(first[d.Pipe.Pipe-from][d.Flags&1])
		case d.File == 0:
			reopened = append(reopened, i)
			s.Add("reopen a pipe", unix.SYS_OPEN, fileref.SelfLink(first[d.Pipe.Pipe-from][0]), d.Flags&unix.O_ACCMODE|unix.O_NONBLOCK)
		case d.Pipe.Unwoken:
			late = append(late, i)
		default:
			early = append(early, i)
		}
		if err != nil {
			return err
		}
	}
	return script.Steps(
		func() error { return r.create(reopened, &s) },
		func() error { return r.openFiles(early, unix.O_NONBLOCK) },
		func() error { return script.Close(r.init, writers) },
		func() error { return r.openFiles(late, unix.O_NONBLOCK) },
		func() error { return script.Close(r.init, readers) },
	)
}
