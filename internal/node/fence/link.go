package fence

import (
	"crypto/sha256"
	"fmt"

	"github.com/stet-run/stet/internal/node/network"
)

// noCgroup stands in an entry that guards only a link. No directory can be made there.
const noCgroup = "/proc/self/no-cgroup"

// AdmitLink lets the link of an actor that has left pass traffic while the lease's deadline is
// ahead. That actor is forgotten, and its cgroup stays as it is. The next Fence forgets the link.
func (f *Fence) AdmitLink(name string, link *network.Link, lease string) error {
	e := entry{Actor: sha256.Sum256([]byte(name)), Lease: sha256.Sum256([]byte(lease))}
	copy(e.Cgroup[:], noCgroup)
	if err := f.record(e, link); err != nil {
		return fmt.Errorf("admit to fence: %w", err)
	}
	return link.Open()
}
