package memory

import (
	"bytes"
	"context"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/cputime"
)

// A random generator such as BoringSSL's keeps a flag in a page under MADV_WIPEONFORK, and reseeds when that has
// been cleared. Other programs keep secrets in such memory, which only a fork may lose. See journal/random-numbers-in-forks.md.

// wiped returns the saved pages that are to read as zeros.
func (r *restorer) wiped(ctx context.Context, content page.Space) (page.Ranges, error) {
	const highestFlag = 2
	var err error
	data := make([]byte, page.Size)
	wiped := spans(r.Mappings, func(m *Mapping) bool {
		if m.Flags&WipeOnFork == 0 || r.Forked {
			return m.Flags&WipeOnFork != 0
		} else if !r.Repeated || m.span().Len() != page.Size || m.meets(cputime.Places) || err != nil {
			return false
		}
		err = content.Read(ctx, data, m.Start)
		return data[0] <= highestFlag && len(bytes.TrimRight(data, "\x00")) <= 1
	})
	return wiped, err
}
