package format

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"path"
	"strings"
	"time"
)

// CountName ends the key of the object that makes a file exist.
const CountName = "count"

// HostFilesPrefix begins the keys of all host files.
const HostFilesPrefix = "hostfiles/"

// SeedPrefix begins the keys of the archive that an actor starts with.
func SeedPrefix(id string) string { return DataPrefix(id) + "seed/" }

// HostFilePrefix begins the keys of the host file with that hash.
func HostFilePrefix(hash string) string { return HostFilesPrefix + hash + "/" }

// BuildsPrefix begins the keys of all images' builds.
const BuildsPrefix = "imagedata/"

// BuildFilesPrefix begins the keys of the files that builds of templates keep.
const BuildFilesPrefix = "templatedata/"

// KeyOwnerOf returns under whose keys an object is encrypted, if it is: its actor's ID, or the prefix of its image or of its build's file.
func KeyOwnerOf(key string) string {
	if strings.HasPrefix(key, BuildsPrefix) || strings.HasPrefix(key, BuildFilesPrefix) {
		return path.Dir(key) + "/"
	}
	actor, _ := HeadOf(key)
	return actor
}

// DescriptionName ends the key of the object that describes a build.
const DescriptionName = "image"

// OwnerOf returns the actor among whose objects a pack lies.
func OwnerOf(key string) string { return path.Base(path.Dir(key)) }

// HeadPrefix begins the keys of heads, and DataRoot those of all actors' packs and seeds.
const HeadPrefix, DataRoot = "heads/", "data/"

// DataPrefix begins the keys of an actor's packs and seed.
func DataPrefix(id string) string { return DataRoot + id + "/" }

// SpooledMark precedes the serial in the key of a pack that was made for a provisional cut. Its dash makes those packs one series in package keyring.
const SpooledMark = "s-"

// IsSpooled reports whether a pack's key has the [SpooledMark].
func IsSpooled(key string) bool { return strings.Contains(path.Base(key), "-"+SpooledMark) }

// NewID returns an identifier that has never been used.
func NewID() string {
	var id [10]byte
	rand.Read(id[:])
	return hex.EncodeToString(id[:])
}

// HeadOf returns the actor whose head or pack a key names, and the key of that head. Both are empty for any other key.
func HeadOf(key string) (id, head string) {
	if id, ok := strings.CutPrefix(key, HeadPrefix); ok {
		return id, key
	}
	if rest, ok := strings.CutPrefix(key, DataRoot); ok {
		id, _, _ = strings.Cut(rest, "/")
		return id, HeadPrefix + id
	}
	return "", ""
}

// LastOf returns the key that is written last of the host file or the image to which a key belongs, or nothing.
func LastOf(key string) string {
	for prefix, last := range map[string]string{HostFilesPrefix: CountName, BuildsPrefix: DescriptionName} {
		rest, ok := strings.CutPrefix(key, prefix)
		if name, _, isPart := strings.Cut(rest, "/"); ok && isPart {
			return prefix + name + "/" + last
		}
	}
	return ""
}

// IsOfHostFile reports whether a key is that of a host file's part or count.
func IsOfHostFile(key string) bool {
	return strings.HasPrefix(key, HostFilesPrefix) && LastOf(key) != ""
}

// EntriesPrefix begins the keys by which tenants have their images.
const EntriesPrefix = "images/"

// NewBuild returns a name for a build that only this worker may write. It has never been used, and starts with its time.
func NewBuild(worker string) string { return fmt.Sprint(time.Now().Unix(), "-", NewID(), "@", worker) }

// BuilderOf returns the worker that may write a key of a build.
func BuilderOf(key string) string {
	build, _, _ := strings.Cut(strings.TrimPrefix(key, BuildsPrefix), "/")
	_, worker, _ := strings.Cut(build, "@")
	return worker
}

// Stet's own store writes a note under LostPrefix and an object's key while it lists that object and no node has some block of it.
// LossesKey exists while there are such notes, and gets a new content after each change of them.
const (
	LostPrefix = "lost/"
	LossesKey  = "losses"
)

// ReceiptsPrefix begins the keys of a worker's receipts, which only it may write.
func ReceiptsPrefix(worker string) string { return "receipts/" + worker + "/" }

// ReceiptKey is that of the receipt for what an instance has left behind on a worker.
func ReceiptKey(worker, id string, epoch uint64) string {
	return fmt.Sprint(ReceiptsPrefix(worker), id, "-", epoch)
}

// SerialKey holds the count of writes to the controllers' index. Those of every version keep it.
const SerialKey = "control/serial"
