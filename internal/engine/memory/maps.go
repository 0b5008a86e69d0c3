package memory

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/hostproc"
	"github.com/stet-run/stet/internal/engine/shmem"
)

// top is the end of the addresses that the kernel hands out unasked.
const top = 0x7ffffffff000

// A vma is a mapping as /proc shows it.
type vma struct {
	Mapping
	backing
	// Only the inspector gives these addresses in the kernel: see [fileref.Mapped].
	address, openFile, locks, nameAt, root uint64
	place                                  fileref.Place
	// The maps file shows neither these nor the mapping's Flags.
	hasPrivate bool   // It may have pages of its own.
	tracked    bool   // It is registered with a userfaultfd.
	obstacle   string // why it cannot be saved
}

type backing struct {
	dev, inode uint64
	path       string
}

var flagNames = map[string]Flags{
	"gd": GrowsDown, "dc": DontFork, "wf": WipeOnFork, "nr": NoReserve, "ac": Accounted, "mw": MayWrite,
	"lo": Locked, "lf": LockedOnFault, "hg": HugePages, "nh": NoHugePages, "dd": DontDump, "mg": Mergeable,
	"sr": Sequential, "rr": Random, "sl": Sealed, "dp": Droppable,
}

var obstacles = map[string]string{
	"io": "device memory", "pf": "device memory", "ht": "hugetlb memory", "ss": "shadow stack",
}

// readMaps parses a process's maps or smaps file.
func readMaps(path string) ([]vma, error) {
	text, err := hostproc.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseMaps(text)
}

func parseMaps(text []byte) ([]vma, error) {
	out := make([]vma, 0, bytes.Count(text, []byte("p ")))
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSuffix(line, "\n")
		if line != "" && 'A' <= line[0] && line[0] <= 'Z' && len(out) > 0 {
			out[len(out)-1].parseDetail(line)
			continue
		}
		v, err := parseMapping(line)
		if err != nil {
			return nil, err
		}
		// While a process runs, a mapping that grew can be listed over earlier ones.
		for len(out) > 0 && out[len(out)-1].End > v.Start {
			out = out[:len(out)-1]
		}
		out = append(out, v)
	}
	if n := len(out); n > 0 && out[n-1].path == "[vsyscall]" {
		out = out[:n-1]
	}
	return out, nil
}

func parseMapping(line string) (v vma, err error) {
	rest := line
	field := func(sep string) (s string) {
		s, rest, _ = strings.Cut(rest, sep)
		return s
	}
	number := func(sep string, base int) uint64 {
		n, e := strconv.ParseUint(field(sep), base, 64)
		if e != nil {
			err = e
		}
		return n
	}
	v.Start, v.End = number("-", 16), number(" ", 16)
	perms := field(" ")
	v.Offset = number(" ", 16)
	v.dev = unix.Mkdev(uint32(number(":", 16)), uint32(number(" ", 16)))
	v.inode = number(" ", 10)
	if err != nil || len(perms) != 4 {
		return v, fmt.Errorf("malformed mapping %q", line)
	}
	v.path = strings.TrimLeft(rest, " ")
	for i, bit := range [...]uint8{unix.PROT_READ, unix.PROT_WRITE, unix.PROT_EXEC} {
		if perms[i] != '-' {
			v.Prot |= bit
		}
	}
	v.classify(perms[3] == 's')
	return v, nil
}

func (v *vma) classify(shared bool) {
	if strings.HasPrefix(v.path, "[anon") {
		_, v.Name, _ = strings.Cut(strings.TrimSuffix(v.path, "]"), ":")
	}
	switch {
	case shared && strings.HasPrefix(v.path, "/SYSV") && shmem.OnDevice(v.dev):
		v.Kind, v.Segment = Segment, int32(v.inode)
	case shared:
		v.Kind = SharedFile
	case v.dev != 0:
		v.Kind = PrivateFile
	case v.path == "" || v.path == "[heap]" || v.path == "[stack]" || v.Name != "":
		v.Kind = Anonymous
	default:
		v.Kind, v.Name = Special, v.path
	}
}

func (v *vma) parseDetail(line string) {
	key, value, _ := strings.Cut(line, ":")
	number := func() uint64 {
		n, _ := strconv.ParseUint(strings.TrimSpace(strings.TrimSuffix(value, "kB")), 10, 64)
		return n
	}
	switch key {
	case "Anonymous", "Swap":
		v.hasPrivate = v.hasPrivate || number() > 0
	case "VmFlags":
		for name := range strings.FieldsSeq(value) {
			v.addFlag(name)
		}
	}
}

func (v *vma) addFlag(name string) {
	v.Flags |= flagNames[name]
	v.tracked = v.tracked || name == "uw"
	if why := obstacles[name]; why != "" && v.Kind != Special {
		v.obstacle = why
	}
}

// spansOf returns the addresses of the mappings that pass keep.
func spansOf(vmas []vma, keep func(*vma) bool) (out page.Ranges) {
	for i := range vmas {
		if keep(&vmas[i]) {
			out = out.Append(vmas[i].span())
		}
	}
	return out
}

func flagged(vmas []vma, flags Flags) page.Ranges {
	return spansOf(vmas, func(v *vma) bool { return v.Flags&flags != 0 })
}

// overlapping returns the mappings that hold any part of r.
func overlapping(vmas []vma, r page.Range) []vma {
	vmas = vmas[sort.Search(len(vmas), func(i int) bool { return vmas[i].End > r.Start }):]
	return vmas[:sort.Search(len(vmas), func(i int) bool { return vmas[i].Start >= r.End })]
}

// without cuts the tracer's scratch memory out of the mappings, in place.
func without(vmas []vma, holes page.Ranges) []vma {
	for _, hole := range holes {
		hit := overlapping(vmas, hole)
		at := sort.Search(len(vmas), func(i int) bool { return vmas[i].End > hole.Start })
		var rest []vma
		for _, v := range hit {
			for _, r := range (page.Ranges{v.span()}).Subtract(page.Ranges{hole}) {
				piece := v // of anonymous memory: nothing else merges with the scratch
				if piece.Start, piece.End = r.Start, r.End; v.Offset != 0 {
					piece.Offset += r.Start - v.Start
				}
				rest = append(rest, piece)
			}
		}
		vmas = slices.Replace(vmas, at, at+len(hit), rest...)
	}
	return vmas
}
