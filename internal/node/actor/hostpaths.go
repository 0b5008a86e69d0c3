package actor

import (
	"time"

	"github.com/stet-run/stet/internal/engine/fileref"
)

// A restore must know the content of each host file that its actor has mapped. To read and hash a runtime
// takes up to a second, so workers tell each other which large files are in use, and do that ahead of time.
const (
	largeHostFile, mostLearnt = 1 << 20, 2 << 30
	learnEvery                = 30 * time.Second
)

// noteHostFile has other workers told of a file that an actor here uses.
func (h *Host) noteHostFile(f fileref.HostFile) {
	if f.Size < largeHostFile {
		return
	}
	select {
	case h.usedPaths <- f.Path:
	default: // It is only a hint.
	}
}

// learnHostFiles returns when the host is closed.
func (h *Host) learnHostFiles() {
	var untold []string
	for {
		for len(h.usedPaths) > 0 {
			untold = append(untold, <-h.usedPaths)
		}
		wait := learnEvery / 6
		paths, err := h.repo.Packs.HostPaths(h.ctx, untold)
		if err == nil {
			untold, wait = nil, learnEvery
		}
		left := int64(mostLearnt)
		for i := 0; i < len(paths) && h.ctx.Err() == nil; i++ {
			left -= h.hostFiles.Learn(paths[i], left)
		}
		select {
		case path := <-h.usedPaths:
			untold = append(untold, path)
		case <-time.After(wait):
		case <-h.ctx.Done():
			return
		}
	}
}
