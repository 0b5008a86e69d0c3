package restart

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/engine/tracee/amd64"
)

func TestVectorsAfterNameTheBytesThatAreLeft(t *testing.T) {
	addresses := func(vectors []byte) (all []uint64) {
		for v := range slices.Chunk(vectors, vectorSize) {
			for i := range le.Uint64(v[8:]) {
				all = append(all, le.Uint64(v)+i)
			}
		}
		return all
	}
	rapid.Check(t, func(t *rapid.T) {
		var vectors []byte
		for i, length := range rapid.SliceOf(rapid.Uint64Max(9)).Draw(t, "lengths") {
			vectors = append(vectors, amd64.Words(uint64(100*i), length)...)
		}
		all := addresses(vectors)
		moved := rapid.IntRange(0, len(all)).Draw(t, "moved")
		if got := addresses(vectorsAfter(vectors, uint64(moved))); !slices.Equal(got, all[moved:]) {
			t.Fatalf("got %v, want %v", got, all[moved:])
		}
	})
}
