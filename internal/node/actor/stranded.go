package actor

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"

	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/base/version"
)

// A program is not told of bytes that it has left [sockets.Stranded], so its exit is marked as unsent.

const (
	// strandedCode takes the place of 0 while a controller might drop that mark. It is EX_IOERR.
	strandedCode = 74
	// strandedFile has their far ends for the next worker. Cuts have them for the next instance.
	strandedFile = "stranded.json"
)

// Strand notes that a fault has ended a connection which the program had closed, before its last bytes had left.
func (in *parts) Strand(remote netip.AddrPort) {
	in.tree.Strand(remote)
	in.reportStranded()
}

func (in *parts) reportStranded() {
	in.stranding.Lock()
	defer in.stranding.Unlock()
	remotes := in.tree.Stranded()
	if len(remotes) == 0 {
		return
	}
	in.event("unsent", "%s", describeStranded(remotes))
	if err := statefile.Save(in.path(strandedFile), remotes); err != nil {
		slog.Warn("a restart of this worker would forget an actor's unsent bytes", "actor", in.record.Spec.Name, "error", err)
	}
}

func (in *parts) recallStranded() error {
	remotes, err := statefile.Load[[]netip.AddrPort](in.path(strandedFile))
	if in.tree.Strand(remotes...); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// showsUnsent reports whether every controller knows the mark.
func (in *parts) showsUnsent() bool {
	cluster := in.host.config.Version
	return cluster == nil || cluster.Load() >= version.UnsentExits
}

func describeStranded(remotes []netip.AddrPort) string {
	return fmt.Sprintf("the last bytes of connections that it had closed may not have reached %v", remotes)
}
