package layer

import (
	"archive/tar"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
)

// whiteout is the type of an entry that removes its file, as in overlayfs. No actor has devices.
const whiteout = tar.TypeChar

// stampOf returns what any change to a file changes, after a byte for its kind. It has no NUL.
func stampOf(f *file) string {
	stamp := []byte{'a' + byte(f.kind()>>12)}
	for _, n := range []int64{int64(f.st.Ino), f.st.Ctim.Nano(), f.st.Mtim.Nano(), f.st.Size} {
		stamp = binary.AppendUvarint(stamp, uint64(n)|1<<63)
	}
	return string(stamp)
}

// notesOf returns where the state after a step is kept, as names and stamps in turn. No layer holds that directory.
func (t tree) notesOf(step int) string { return t.path(fmt.Sprint("/dev/shm/.stet-build-", step)) }

// note keeps the state of all files as that of a step, and returns them, parents first.
func (t tree) note(step int) (all []*file, _ error) {
	var notes []byte
	err := walk("/", string(t), func(f *file) error {
		all, notes = append(all, f), fmt.Append(notes, f.name, "\x00", stampOf(f), "\x00")
		return nil
	})
	if err != nil {
		return nil, err
	}
	_ = os.Remove(t.notesOf(step - 2)) // It may be gone.
	return all, os.WriteFile(t.notesOf(step), notes, 0o600)
}

func (t tree) diff(step int, w io.Writer) error {
	notes, err := os.ReadFile(t.notesOf(step - 1))
	if err != nil {
		return fmt.Errorf("the step has removed the build's own notes: %w", err)
	}
	before := map[string]string{}
	for fields := strings.Split(string(notes), "\x00"); len(fields) > 1; fields = fields[2:] {
		before[fields[0]] = fields[1]
	}
	now, err := t.note(step)
	if err != nil {
		return err
	}
	p, dirs, changed := newPacker(w), map[string]bool{}, map[string]bool{}
	for _, f := range now {
		if before[f.name] != stampOf(f) { // To replace it changes the time of its directory.
			changed[f.name], changed[path.Dir(f.name)] = true, true
		}
	}
	for _, f := range now {
		if changed[f.name] {
			if err := p.add(f); err != nil {
				return err
			}
		}
		if delete(before, f.name); f.kind() == syscall.S_IFDIR {
			dirs[f.name] = true
		}
	}
	for _, name := range slices.Sorted(maps.Keys(before)) {
		if dirs[path.Dir(name)] {
			if err := p.WriteHeader(&tar.Header{Name: "." + name, Typeflag: whiteout}); err != nil {
				return err
			}
		}
	}
	return p.Close()
}
