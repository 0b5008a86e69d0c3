package procstat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
)

// The FUSE libraries cannot take over a connection that another process has begun, so this file
// speaks the few requests that it needs itself. See fuse(4).

const (
	opLookup, opForget, opGetattr, opOpen, opRead, opStatfs = 1, 2, 3, 14, 15, 17
	opRelease, opInit, opInterrupt, opBatchForget           = 18, 26, 36, 42

	requestHeader = 40
	rootNode      = 1
	forever       = 1 << 32 // Seconds for which the kernel may keep an answer.
)

var le = binary.LittleEndian

// A Server answers for the stat files of one actor.
type Server struct {
	// Conn is its connection.
	Conn *os.File

	proc      int // The actor's /proc, without the mounts on it.
	owner     uint32
	histories []History
	served    map[node]History
	children  map[pidns.ActorPID][]History // By reaper, those that were there at its last reading.
	lines     map[uint64][]byte            // What each open file has last read from its start.
	done      chan struct{}
}

// serve takes over conn. The caller must have the actor's mounts.
func serve(conn, hostID int, histories []History) (*Server, error) {
	proc, err := unix.OpenTree(unix.AT_FDCWD, "/proc", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err = errors.Join(err, unix.SetNonblock(conn, true)); err != nil {
		return nil, errors.Join(fmt.Errorf("copy the mount of /proc: %w", err), unix.Close(conn))
	}
	served := map[node]History{}
	for _, h := range histories {
		served[h.node()] = h
	}
	children := byReaper(histories, func(h History) bool { return h.Reaper != 0 })
	s := &Server{os.NewFile(uintptr(conn), Device), proc, uint32(hostID), histories, served, children, map[uint64][]byte{}, make(chan struct{})}
	go s.run()
	return s, nil
}

// Close ends the serving. Reads then wait for the next server. It does nothing to nil.
func (s *Server) Close() {
	if s != nil {
		s.Conn.Close()
		<-s.done
	}
}

func words(values ...uint64) []byte {
	b, _ := binary.Append(nil, le, values) // Their size is fixed.
	return b
}

// send writes a reply, or with no id a notice. The request may have been given up.
func (s *Server) send(id uint64, code int32, body []byte) {
	_, _ = s.Conn.Write(append(words(uint64(16+len(body))|uint64(code)<<32, id), body...))
}

// askAgain has the kernel repeat the requests that an earlier server took and never answered.
func (s *Server) askAgain() {
	const resend = 7
	s.send(0, resend, nil)
}

func (s *Server) run() {
	defer close(s.done)
	defer unix.Close(s.proc)
	for buf := make([]byte, 8<<10); ; {
		n, err := s.Conn.Read(buf)
		if errors.Is(err, unix.ENOENT) { // The request was given up.
			continue
		} else if err != nil {
			return
		}
		op, id := le.Uint32(buf[4:]), le.Uint64(buf[8:])
		if op != opForget && op != opBatchForget && op != opInterrupt {
			body, errno := s.answer(op, id, node(le.Uint64(buf[16:])), le.Uint32(buf[24:]), buf[requestHeader:n])
			s.send(id, -int32(errno), body)
		}
	}
}

func (s *Server) answer(op uint32, id uint64, n node, uid uint32, args []byte) ([]byte, unix.Errno) {
	switch op {
	case opInit:
		const major, minor, largestWrite = 7, 35, 4096
		return words(major|minor<<32, 0, largestWrite<<32, 0, 0, 0, 0, 0), 0
	case opLookup:
		number, _ := strconv.ParseUint(string(bytes.TrimRight(args, "\x00")), 10, 64) // Only Cover can reach the directory.
		return append(words(number, 0, forever, forever, 0), s.attributes(node(number))...), 0
	case opGetattr:
		return append(words(forever, 0), s.attributes(n)...), 0
	case opStatfs:
		return make([]byte, 80), 0
	case opOpen:
		const uncached, noFlush = 1, 32
		return words(id, uncached|noFlush), 0
	case opRelease:
		delete(s.lines, le.Uint64(args))
		return nil, 0
	case opRead:
		handle, offset, size := le.Uint64(args), le.Uint64(args[8:]), int(le.Uint32(args[16:]))
		if offset == 0 || s.lines[handle] == nil {
			if s.lines[handle] = s.line(n, uid); s.lines[handle] == nil {
				return nil, unix.ESRCH
			}
		}
		rest := s.lines[handle][min(offset, uint64(len(s.lines[handle]))):]
		return rest[:min(size, len(rest))], 0
	}
	return nil, unix.ENOSYS
}

// attributes returns a struct fuse_attr.
func (s *Server) attributes(n node) []byte {
	mode, owner := uint64(unix.S_IFREG|0o444), uint64(s.owner)
	if n == rootNode {
		mode = unix.S_IFDIR | 0o500
	}
	h := s.served[n.own()] // Its ticks stand in for the blocks and the three times, and its reaper for the first's nanoseconds.
	return words(uint64(n), 0, h.Used[0], h.Used[1], h.Used[2], h.Used[3], uint64(h.Reaper), mode<<32, 1|owner<<32, owner, 1024)
}

// line returns the content of a file for a reader, or nil if its process has gone.
func (s *Server) line(n node, uid uint32) []byte {
	s.children[n.pid()] = slices.DeleteFunc(s.children[n.pid()], func(child History) bool {
		return errors.Is(unix.Faccessat(s.proc, strconv.Itoa(int(child.Pid)), unix.F_OK, 0), unix.ENOENT)
	})
	fd, err := unix.Openat(s.proc, strconv.Itoa(int(n.pid()))+"/stat", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	line := make([]byte, 2048)
	size, err := unix.Read(fd, line)
	if err != nil || unix.Fstat(fd, &st) != nil {
		return nil
	}
	const first, times, start = 3, 14, 22 // The fields after the name, as proc_pid_stat(5) counts.
	name := bytes.LastIndexByte(line[:size], ')') + len(") ")
	fields := bytes.Fields(line[name:size])
	fields[start-first] = strconv.AppendUint(nil, n.start(), 10)
	for i, earlier := range s.served[n.own()].Used.without(s.children[n.pid()]) {
		here, _ := strconv.ParseUint(string(fields[times+i-first]), 10, 64) // The kernel wrote it.
		fields[times+i-first] = strconv.AppendUint(nil, earlier+here, 10)
	}
	if n.depth() > 0 {
		s.renumber(fields, n)
	}
	if uid != st.Uid { // The kernel shows another user no addresses.
		for _, i := range []int{26, 27, 28, 29, 30, 35, 45, 46, 47, 48, 49, 50, 51, 52} {
			fields[i-first] = []byte("0")
		}
	}
	pid := bytes.IndexByte(line, ' ')
	return slices.Concat(s.idAt(line[:pid], "NStgid", n.depth()), line[pid:name], bytes.Join(fields, []byte(" ")), []byte("\n"))
}

// renumber gives the fields after the name the ids of the node's pid namespace.
func (s *Server) renumber(fields [][]byte, n node) {
	const parent, group, session, foreground = 1, 2, 3, 5
	pid := strconv.AppendInt(nil, int64(n.pid()), 10)
	ownGroup := s.idAt(pid, "NSpgid", n.depth())
	switch {
	case bytes.Equal(fields[foreground], fields[group]) && fields[group][0] != '0':
		fields[foreground] = ownGroup
	case fields[foreground][0] != '-':
		fields[foreground] = s.idAt(fields[foreground], "NStgid", n.depth())
	}
	fields[parent], fields[group], fields[session] = s.idAt(fields[parent], "NStgid", n.depth()), ownGroup, s.idAt(pid, "NSsid", n.depth())
}

// idAt returns the id at a depth from a list in the status of the process with the actor's pid, or "0". At depth 0 it returns pid.
func (s *Server) idAt(pid []byte, list string, depth int) []byte {
	if depth == 0 {
		return pid
	}
	var status []byte
	if fd, err := unix.Openat(s.proc, string(pid)+"/status", unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		file := os.NewFile(uintptr(fd), "status")
		status, _ = io.ReadAll(file) // A process that has gone has no ids.
		file.Close()
	}
	_, rest, _ := bytes.Cut(status, []byte("\n"+list+":"))
	rest, _, _ = bytes.Cut(rest, []byte("\n"))
	if ids := bytes.Fields(rest); depth < len(ids) {
		return ids[depth]
	}
	return []byte("0")
}
