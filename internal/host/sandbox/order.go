package sandbox

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A position in a directory can only name the end of its list, and hosts order their lists differently. An overlay lists first the
// names of its lowest layer, in that layer's order. So a layer of whiteouts goes under the host's files, where it hides nothing.
// It lies on the mask's file system, and so changes no inode number. See journal/bugs/settings-under-proc-sys.md.

// A Listing is a half-read system directory, which must list the names that are still to come last.
type Listing struct {
	Path []byte
	Rest [][]byte
}

// orderLayers returns the layer that orders the listings in dir, unless the host's order suits them.
func (a *assembly) orderLayers(dir string) ([]string, error) {
	readers := map[string]map[string]int{} // For each directory and name, how many listings have yet to give it.
	for _, l := range a.Devices.Listings {
		if rel, inside := strings.CutPrefix(hostDir(plainRoot, string(l.Path))+"/", dir+"/"); inside {
			if rel = filepath.Clean(rel); readers[rel] == nil {
				readers[rel] = map[string]int{}
			}
			for _, name := range l.Rest {
				readers[rel][string(name)]++
			}
		}
	}
	if len(readers) == 0 {
		return nil, nil
	}
	host, layer := benchPath("host", dir), benchPath("order", dir)
	orders, needed := map[string][]string{}, map[string]bool{}
	for rel, count := range readers {
		names := slices.DeleteFunc(namesIn(host, rel), func(name string) bool { // No list has the names that the mask hides.
			info, err := os.Lstat(filepath.Join(benchPath("mask", dir), rel, name))
			return err == nil && info.Mode()&os.ModeCharDevice != 0
		})
		orders[rel] = slices.SortedStableFunc(slices.Values(names), func(x, y string) int { return cmp.Compare(count[x], count[y]) })
		for differs := !slices.Equal(names, orders[rel]); differs && !needed[rel]; rel = filepath.Dir(rel) {
			needed[rel] = true
		}
	}
	if len(needed) == 0 {
		return nil, nil
	}
	reversed, err := listsNewestFirst(benchPath("probe", dir))
	if err := errors.Join(err, a.mirrorDir(a.sources[dir], layer)); err != nil {
		return nil, err
	}
	var fill func(rel string) error
	fill = func(rel string) (err error) {
		names, listed := orders[rel]
		if !listed {
			for path := range needed {
				if path != rel && filepath.Dir(path) == rel {
					names = append(names, filepath.Base(path))
				}
			}
		}
		if reversed {
			slices.Reverse(names)
		}
		for i := 0; i < len(names) && err == nil; i++ {
			if path := filepath.Join(rel, names[i]); !needed[path] {
				err = unix.Mknod(layer+"/"+path, unix.S_IFCHR, 0)
			} else if err = a.mirrorDir(a.sources[dir]+"/"+path, layer+"/"+path); err == nil {
				err = fill(path)
			}
		}
		return err
	}
	return []string{layer}, fill(".")
}

// namesIn returns those of a directory under top in its own order, or none if it has gone or lies behind a link.
func namesIn(top, rel string) []string {
	root, err := os.Open(top)
	if err != nil {
		return nil
	}
	defer root.Close()
	dir, err := openAt(root, rel, unix.O_RDONLY|unix.O_DIRECTORY, unix.RESOLVE_BENEATH|unix.RESOLVE_NO_SYMLINKS)
	if err != nil {
		return nil
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0) // The actor's own read reports an error.
	return names
}

// listsNewestFirst finds out how a tmpfs orders its names, which differs between kernels, in a new directory.
func listsNewestFirst(dir string) (bool, error) {
	err := errors.Join(os.MkdirAll(dir+"/old", 0o700), os.Mkdir(dir+"/new", 0o700))
	return slices.Index(namesIn(dir, "."), "new") == 0, err
}
