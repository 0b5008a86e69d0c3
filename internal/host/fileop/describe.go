package fileop

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/host/fileop/names"
)

// The output of Stat and List is a run of fields, each after its length in four bytes. The first two are the absolute
// path that was asked about, and the target of a link. Each file then has these:
//
//   - its numbers, of eight bytes each;
//   - its path below the first, which is empty or begins with a slash;
//   - the names of its owner and its group, which may be empty;
//   - the name and the value of each attribute, and an empty field.
type numbers struct {
	Mode, Size, Inode, Owner, Group, Seconds, Nanos int64
}

// maxRoot bounds the first field: a working directory and a path from there.
const maxRoot = 2 * unix.PathMax

// ErrGarbled refuses output that is not the program's.
var ErrGarbled = errors.New("the description of the files is garbled: something in the actor has tampered with the call")

var fileTypes = map[int64]string{syscall.S_IFREG: "file", syscall.S_IFDIR: "dir", syscall.S_IFLNK: "link"}

// A reader takes fields off the output. They are empty once it is garbled.
type reader struct {
	rest    []byte
	garbled bool
}

func (r *reader) field() []byte {
	if r.garbled = r.garbled || len(r.rest) < 4 || int(binary.LittleEndian.Uint32(r.rest)) > len(r.rest)-4; r.garbled {
		return nil
	}
	end := 4 + int(binary.LittleEndian.Uint32(r.rest))
	field := r.rest[4:end]
	r.rest = r.rest[end:]
	return field
}

func (r *reader) text() string { return strings.ToValidUTF8(string(r.field()), "\uFFFD") }

// name is text for a field by which a caller tells things apart.
func (r *reader) name() string { return names.Escape(r.field()) }

// Parse passes each file in the output of a Stat or List to emit. The actor can make that output what it likes.
func Parse(output []byte, emit func(*v1.File) error) error {
	r := &reader{rest: output}
	asked, target := r.field(), r.name()
	if r.garbled || len(asked) > maxRoot {
		return ErrGarbled
	}
	root := names.Escape(asked)
	if !slices.Contains(strings.Split(root, "/"), "..") { // After a link, that leads elsewhere than it seems to.
		root = path.Clean(root)
	}
	for len(r.rest) > 0 {
		file, err := r.file(strings.TrimSuffix(root, "/"))
		if err != nil {
			return err
		}
		file.Target = target
		if err := emit(file); err != nil {
			return err
		}
	}
	return nil
}

// maxAttributes is more than a file system lists for one file.
const maxAttributes = 64 << 10 / len(attributePrefix)

func (r *reader) file(root string) (*v1.File, error) {
	var n numbers
	if _, err := binary.Decode(r.field(), binary.LittleEndian, &n); err != nil {
		return nil, ErrGarbled
	}
	file := &v1.File{Type: cmp.Or(fileTypes[n.Mode&syscall.S_IFMT], "other"), Mode: uint32(n.Mode &^ syscall.S_IFMT), Size: n.Size, Inode: uint64(n.Inode)}
	file.Path = cmp.Or(root+r.name(), "/")
	file.Name = path.Base(file.Path)
	file.Owner = cmp.Or(r.text(), strconv.FormatInt(n.Owner, 10))
	file.Group = cmp.Or(r.text(), strconv.FormatInt(n.Group, 10))
	if modified := timestamppb.New(time.Unix(n.Seconds, n.Nanos)); modified.IsValid() {
		file.Modified = modified
	}
	for name := r.name(); name != ""; name = r.name() {
		if file.Metadata == nil {
			file.Metadata = map[string]string{}
		}
		file.Metadata[strings.TrimPrefix(name, attributePrefix)] = r.text()
		r.garbled = r.garbled || len(file.Metadata) > maxAttributes
	}
	if r.garbled {
		return nil, fmt.Errorf("%.80q: %w", file.Path, ErrGarbled)
	}
	return file, nil
}
