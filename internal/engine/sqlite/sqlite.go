// Package sqlite gives the SQLite in a stopped process the new device and inode numbers of its open databases.
//
// A POSIX lock is a process's, so SQLite keeps a process's connections to a file apart itself. They share one
// unixInodeInfo, which a new connection finds by those numbers. Under others, two of them would write at once.
//
// The same numbers may lie anywhere in the program's own data, which must not change. So nothing is found by
// its numbers, but only from a unixFile that has the database's descriptor. See journal/device-numbers.md.
package sqlite

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/pool"
	"github.com/stet-run/stet/internal/engine/parallel"
	"github.com/stet-run/stet/internal/engine/shmem"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

// A Process is one address space, with the threads that run in it.
type Process struct {
	Memory interface {
		io.ReaderAt
		io.WriterAt
	}
	// Writable and Code are its mappings of those kinds, and Written the pages that it has changed.
	Writable, Code, Written page.Ranges
	Threads                 []Thread
}

// A File may be a database.
type File struct {
	Path    string
	Was, Is shmem.FileID
}

// Renumber changes SQLite's records of files, which are by descriptor. It returns the new numbers of those that SQLite has open.
// After an error the process must not run.
func (p *Process) Renumber(files map[int]File) (map[shmem.FileID]bool, error) {
	handles, err := p.findHandles(files)
	if err != nil {
		return nil, err
	}
	open := map[shmem.FileID]bool{}
	for _, h := range handles {
		if h.opening {
			err = p.renumberOpening(h, handles)
		}
		// Another connection may have shared the record, and a close may have freed it.
		if err == nil && p.idAt(h.record) == h.Was {
			err = p.setID(h.record, h.Is)
		}
		if err != nil {
			return nil, fmt.Errorf("%s has another device number here: %w", h.Path, err)
		}
		open[h.Is] = true
	}
	return open, nil
}

// These are the offsets in a unixFile of pMethod, pVfs, pInode, h, eFileLock, ctrlFlags, pPreallocatedUnused and zPath, and of the end of that.
const methodsAt, vfsAt, recordAt, descriptorAt, lockAt, flagsAt, spareAt, pathAt, handleSize = 0, 8, 16, 24, 28, 30, 48, 56, 64

const word = 8

var le = binary.LittleEndian

// A handle is a unixFile: one connection's use of a database.
type handle struct {
	File
	address, vfs uint64
	// record is its unixInodeInfo, which begins with the numbers. One that is opening may have none yet.
	record  uint64
	opening bool
}

func (p *Process) findHandles(files map[int]File) (handles []handle, _ error) {
	const pieceSize, overlap = 256 << 10, handleSize - word
	var pieces []page.Range
	for _, span := range p.Written {
		for at := span.Start; at < span.End; at += pieceSize {
			pieces = append(pieces, page.Range{Start: at, End: min(at+pieceSize+overlap, span.End)})
		}
	}
	least, most := ^uint32(0), uint32(0)
	for fd := range files {
		least, most = min(least, uint32(fd)), max(most, uint32(fd))
	}
	var mu sync.Mutex
	var buffers pool.Pool[[pieceSize + overlap]byte]
	err := parallel.Each(pieces, 16, func(piece page.Range) error {
		buffer := buffers.Get()
		defer buffers.Put(buffer)
		b := buffer[:piece.Len()]
		if _, err := p.Memory.ReadAt(b, int64(piece.Start)); err != nil {
			return err
		}
		for at := 0; at+handleSize <= len(b); at += word {
			if fd := le.Uint32(b[at+descriptorAt:]); fd < least || fd > most {
				continue
			} else if file, ok := files[int(fd)]; !ok {
				continue
			} else if h, ok := p.parseHandle(b[at:]); ok {
				h.File, h.address = file, piece.Start+uint64(at)
				mu.Lock()
				handles = append(handles, h)
				mu.Unlock()
			}
		}
		return nil
	})
	return handles, err
}

// parseHandle reports whether b begins with the unixFile of a database. That of a journal takes no locks, and has no record.
func (p *Process) parseHandle(b []byte) (handle, bool) {
	const exclusiveLock, noLocks = 4, 0x80
	methods := le.Uint64(b[methodsAt:])
	h := handle{vfs: le.Uint64(b[vfsAt:]), record: le.Uint64(b[recordAt:]), opening: methods == 0}
	if b[lockAt] > exclusiveLock || b[flagsAt]&noLocks != 0 || le.Uint64(b[pathAt:]) == 0 || !p.isVFS(h.vfs) {
		return h, false
	}
	if h.opening { // Its spare has a copy of the descriptor.
		spare := le.Uint64(b[spareAt:])
		return h, p.Writable.Contains(spare) && uint32(p.wordAt(spare)) == le.Uint32(b[descriptorAt:]) && byte(p.wordAt(le.Uint64(b[pathAt:]))) == '/'
	}
	return h, isVersion(p.wordAt(methods))
}

// isVFS knows an sqlite3_vfs by its iVersion, szOsFile and mxPathname.
func (p *Process) isVFS(address uint64) bool {
	const leastPath, most = 64, 1 << 16
	if address%word != 0 || !p.Writable.Contains(address) {
		return false
	}
	first := p.wordAt(address)
	if size := first >> 32; !isVersion(first) || size < handleSize || size > most {
		return false
	}
	longestPath := uint32(p.wordAt(address + word))
	return longestPath >= leastPath && longestPath <= most
}

// isVersion reports whether a word begins with the version of a table of methods. It leaves room for later ones than 3.
func isVersion(first uint64) bool { return uint32(first) >= 1 && uint32(first) < 16 }

// wordAt returns zero where there is no memory.
func (p *Process) wordAt(address uint64) uint64 {
	var b [word]byte
	if _, err := p.Memory.ReadAt(b[:], int64(address)); err != nil {
		return 0
	}
	return le.Uint64(b[:])
}

func (p *Process) idAt(address uint64) shmem.FileID {
	return shmem.FileID{Device: p.wordAt(address), Inode: p.wordAt(address + word)}
}

func (p *Process) setID(address uint64, id shmem.FileID) error {
	_, err := p.Memory.WriteAt(amd64.Words(id.Device, id.Inode), int64(address))
	return err
}
