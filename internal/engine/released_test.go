package engine_test

import (
	"archive/zip"
	"io/fs"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

// pieces are the content of a space, by offset.
type pieces map[uint64][]byte

func (s pieces) ReadAt(p []byte, off int64) (int, error) {
	for start, piece := range s {
		if skip := off - int64(start); skip >= 0 && skip < int64(len(piece)) {
			copy(p, piece[skip:])
		} else if skip < 0 && -skip < int64(len(p)) {
			copy(p[-skip:], piece)
		}
	}
	return len(p), nil
}

// cut.zip is a cut of bare.c that commit ddd961b took, less the list of its processor's
// features, which that program does not use. Never write it again with later code.
func TestAReleasedCutRestores(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader("testdata/released/cut.zip")
	must(t, err)
	defer archive.Close()
	state, err := fs.ReadFile(archive, "state")
	must(t, err)
	stored, err := fs.ReadFile(archive, "spaces")
	must(t, err)
	var spaces map[string]pieces
	must(t, cbor.Unmarshal(stored, &spaces))
	var changes []page.Change
	for name, s := range spaces {
		var written []page.Range
		for start, piece := range s {
			written = append(written, page.Range{Start: start, End: start + uint64(len(piece))})
		}
		changes = append(changes, page.Change{Space: name, Written: page.Normalize(written), Data: s})
	}

	a := enginetest.New(t)
	_, err = a.Store.Commit(changes)
	must(t, err)
	a.Last = &engine.Cut{State: state}
	a.Failover()
	a.Move() // The next cut builds on the released one.

	session := a.Tree.Session("command2")
	_, err = session.WriteInput(t.Context(), []byte("\n"))
	must(t, err)
	var out strings.Builder
	must(t, session.Copy(t.Context(), &out, &strings.Builder{}))
	code, err := session.Wait(t.Context())
	must(t, err)
	if want := "memory shared pipe socket file child "; out.String() != want || code != 0 {
		t.Errorf("it wrote %q and exited with %d, want %q", &out, code, want)
	}
}
