package fileop

import (
	"debug/elf"
	"fmt"
	"io"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/fileop/program"
)

// An Executable is this process's binary in the part of the program. It is its files: the binary alone if that is static, and
// otherwise the loader, the binary and its libraries, of which the actor may have none or others.
type Executable []*os.File

// OpenExecutable passes each of those files to keep, with the path under which an actor is to see it and as much of it as a loader reads.
// It returns what keep has made of them. The host need no longer have them under their names.
func OpenExecutable(keep func(path string, content *io.SectionReader) (*os.File, error)) (e Executable, err error) {
	parts, err := ownParts()
	for i := 0; i < len(parts) && err == nil; i++ {
		var f *os.File
		if f, err = parts[i].pass(keep); err == nil {
			e = append(e, f)
		}
	}
	if err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

// Close closes the files.
func (e Executable) Close() {
	for _, f := range e {
		f.Close()
	}
}

// Command returns the arguments and the environment for the first file, given the result of [Op.Args] and the user's environment.
// The files must be the descriptors from 3 on.
func (e Executable) Command(opArgs, userEnv []string) (args, env []string) {
	// The runtime is to take few threads and little memory, and nothing that the user has meant for other programs.
	env = []string{"GOMAXPROCS=1", "GOGC=25", "GOTRACEBACK=none", "GODEBUG=containermaxprocs=0,decoratemappings=0,disablethp=1"}
	for _, entry := range userEnv {
		if name, _, _ := strings.Cut(entry, "="); name == "HOME" || name == program.TagVariable {
			env = append(env, entry)
		}
	}
	args = []string{program.Name}
	if len(e) > 1 {
		var loaded []string
		for i := 1; i < len(e); i++ {
			loaded = append(loaded, fmt.Sprint("/proc/self/fd/", 3+i))
		}
		args, env = append(args, loaded[0]), append(env, "LD_PRELOAD="+strings.Join(loaded[1:], ":"))
	}
	return append(args, opArgs...), env
}

// partsDir is where the files seem to be. It does not exist, and the actor cannot make it.
const partsDir = "/run/stet/bin/"

// A part is a file of this process, and its path in an actor.
type part struct{ source, path string }

func ownParts() ([]part, error) {
	const atBase = 7 // The loader's address, or zero.
	parts := []part{{"/proc/self/exe", partsDir + "files"}}
	auxv, err := unix.Auxv()
	i := slices.IndexFunc(auxv, func(entry [2]uintptr) bool { return entry[0] == atBase && entry[1] != 0 })
	if i < 0 {
		return parts, err
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	maps, err := self.ProcMaps()
	for _, m := range maps {
		name := path.Base(strings.TrimSuffix(m.Pathname, " (deleted)"))
		p := part{fmt.Sprintf("/proc/self/map_files/%x-%x", m.StartAddr, m.EndAddr), partsDir + name}
		if m.StartAddr == auxv[i][1] {
			parts = slices.Insert(parts, 0, p)
		} else if m.Perms.Execute && strings.HasPrefix(name, "lib") && strings.Contains(name, ".so") {
			parts = append(parts, p)
		}
	}
	return parts, err
}

func (p part) pass(keep func(string, *io.SectionReader) (*os.File, error)) (*os.File, error) {
	f, err := os.Open(p.source)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	header, err := elf.NewFile(f)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", p.source, err)
	}
	var end uint64
	for _, segment := range header.Progs {
		end = max(end, segment.Off+segment.Filesz)
	}
	return keep(p.path, io.NewSectionReader(f, 0, int64(end)))
}
