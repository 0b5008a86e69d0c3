package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/host/volume"
)

// A host file that the actor changes keeps its inode number only while the overlay has it cached, and
// programs such as SQLite know a file by that. A new overlay shows the number of the copy's origin, if it can
// find that in a lower layer, with the layer's position in the high bits. So the position that the host's files had is
// given to a file system that has nothing but such origins, and the host's files move to another.
// That renumbers the unchanged ones, so it is only for copies that cannot be made again: see recopy.go.

// A Copy is a host file that the actor has changed, and the inode number that it is to keep.
type Copy struct {
	Path   []byte
	Number uint64
}

// An overlay that has had copies to number has this many lower layers, so that a layer's position is the top four bits.
const (
	lowerLayers = 15
	layerShift  = 60
	maskLayer   = 4 // which gives the bits that a new actor's has
)

// CanKeep reports whether a sandbox can give c its number.
func (c Copy) CanKeep() bool {
	_, _, ok := c.place()
	return ok
}

// place returns the layer and the number there, if c's can be given back.
func (c Copy) place() (layer int, ino uint32, ok bool) {
	low := c.Number & (1<<layerShift - 1)
	layer = int(c.Number >> layerShift)
	return layer, uint32(low), layer > maskLayer && low >= volume.FirstNumbered && low <= volume.LastNumbered
}

// origins has the block devices of one overlay's layers of origins, by position.
type origins map[int]string

// uuidOf returns the UUID of a layer of origins.
func uuidOf(layer int) [16]byte { return [16]byte(fmt.Appendf(nil, "stet-origins-%03d", layer)) }

// numberCopies fills in p.Origins and p.Devices.HostLayers. moved says that the host's files need other
// numbers anyway. The caller closes the devices once they are mounted, or after an error.
func (p *plan) numberCopies(ctx context.Context, moved bool) (devices []*os.File, err error) {
	before := p.Devices.HostLayers
	p.Devices.HostLayers, p.Origins = map[string]int{}, map[string]origins{}
	for _, dir := range systemDirs {
		layers, err := p.markCopies(dir)
		if err != nil {
			return devices, err
		}
		host := before[dir]
		if host == 0 && len(layers) == 0 {
			continue
		}
		for tries := 0; tries < lowerLayers && (host == 0 || layers[host] != nil || moved && host == before[dir]); tries++ {
			if host--; host <= maskLayer {
				host = lowerLayers
			}
		}
		delete(layers, host) // if every position is taken
		p.Devices.HostLayers[dir], p.Origins[dir] = host, origins{}
		for layer, generations := range layers {
			dev, err := volume.Numbered(ctx, uuidOf(layer), generations)
			if err != nil {
				return devices, err
			}
			devices, p.Origins[dir][layer] = append(devices, dev), dev.Name()
		}
	}
	return devices, nil
}

// markCopies gives each copy in a system directory an origin, and returns their generations by layer and number.
func (p *plan) markCopies(dir string) (map[int]map[uint32]uint32, error) {
	// A mark may need a block. On a full disk, so many can come from those that the volume holds back.
	const mostBorrowed = 16
	layers, borrowed := map[int]map[uint32]uint32{}, 0
	for _, c := range p.Devices.Copies {
		name, inside := strings.CutPrefix(string(c.Path), dir+"/")
		layer, ino, ok := c.place()
		if !inside || !ok {
			continue
		}
		upper := p.Root + privateDir + "/" + layerName(dir)
		generation, err := setOrigin(upper, name, layer, ino)
		if errors.Is(err, unix.ENOSPC) && borrowed < mostBorrowed {
			borrowed++
			var room volume.Revival
			if room, err = volume.BeginRevival(p.Root); err == nil {
				generation, err = setOrigin(upper, name, layer, ino)
				err = errors.Join(err, room.End())
			}
		}
		if errors.Is(err, unix.ENOSPC) {
			slog.Warn("a changed host file gets another inode number, since it has no room for one more extended attribute", "actor", p.ID, "path", string(c.Path))
			continue
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", c.Path, err)
		}
		if layers[layer] == nil {
			layers[layer] = map[uint32]uint32{}
		}
		layers[layer][ino] = generation
	}
	return layers, nil
}

const originAttribute = "trusted.overlay.origin"

// setOrigin has a file in an upper layer name the inode ino of a layer as its origin. The generation that it returns is the
// file's own number, so that a mark which an earlier restore left on another file leads nowhere.
func setOrigin(upper, name string, layer int, ino uint32) (generation uint32, err error) {
	top, err := os.Open(upper)
	if err != nil {
		return 0, err
	}
	defer top.Close()
	f, err := openAt(top, name, unix.O_PATH|unix.O_NOFOLLOW, unix.RESOLVE_BENEATH|unix.RESOLVE_NO_SYMLINKS)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	var st unix.Stat_t
	if err := unix.Fstat(int(f.Fd()), &st); err != nil {
		return 0, err
	}
	// This is the kernel's struct ovl_fb: version, magic, length, flags, type, the UUID, and ext4's handle.
	const length = 29
	uuid := uuidOf(layer)
	origin := append([]byte{0, 0xfb, length, 0, 1}, uuid[:]...)
	origin = binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint32(origin, ino), uint32(st.Ino))
	link, present := linkTo(f), make([]byte, length)
	if _, err := unix.Getxattr(link, originAttribute, present); err == nil && bytes.Equal(present, origin) {
		return uint32(st.Ino), nil
	}
	return uint32(st.Ino), unix.Setxattr(link, originAttribute, origin, 0)
}

// stackLayers mounts what the overlay on dir still lacks, and returns its lower layers from the top down.
func (a *assembly) stackLayers(dir string) (layers []string, err error) {
	mask, host, count := 1, a.Devices.Numbering+2, a.Devices.Numbering+2
	if layer := a.Devices.HostLayers[dir]; layer != 0 {
		mask, host, count = maskLayer, layer, lowerLayers
	}
	for layer := 1; layer <= count && err == nil; layer++ {
		var path string
		switch dev := a.Origins[dir][layer]; {
		case layer == mask:
			path = benchPath("mask", dir)
		case layer == host:
			path = benchPath("public", dir)
		case dev != "":
			path = benchPath(fmt.Sprint("origins", layer), dir)
			err = errors.Join(os.Mkdir(path, 0o755), mountAt(dev, path, "ext4", unix.MS_RDONLY, "no_prefetch_block_bitmaps"))
			path += "/lost+found" // which is empty
		default:
			path, err = spacer(layer)
		}
		layers = append(layers, path)
	}
	if err != nil {
		return nil, err
	}
	order, err := a.orderLayers(dir)
	return append(layers, order...), err
}

// spacer returns an empty layer. An overlay counts the file systems above a layer into the high bits of that layer's inode numbers.
func spacer(n int) (path string, err error) {
	path = fmt.Sprint(workbench, "/spacer", n)
	if err := os.Mkdir(path, 0o755); errors.Is(err, os.ErrExist) {
		return path, nil
	} else if err != nil {
		return "", err
	}
	return path, mountTmpfs("spacer", path, unix.MS_RDONLY, "mode=755")
}
