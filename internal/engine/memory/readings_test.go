package memory_test

import (
	"maps"
	"testing"

	"github.com/stet-run/stet/internal/engine/memory"
)

// The test that runs the host's own vDSO is skipped if nothing is found in that.
func TestOnlyOneFormOfAClockReadingIsRepeated(t *testing.T) {
	const (
		check = "\x90\x48\x8b\x10\x45\x39\xc1\x75\xf8" // NOP; loop: MOV RDX, [RAX]; CMP R9D, R8D; JNE loop
		first = "\x48\x03\x11"                         // ADD RDX, [RCX]
		both  = first + "\x48\x03\x79\x08"             // ADD RDI, [RCX+8]
	)
	for name, c := range map[string]struct {
		code  string
		steps []uint64
	}{
		"in a row":                 {check + both, []uint64{4, 5, 7, 9, 12}},
		"behind a jump":            {check + "\xeb\x02\xf3\x90" + both, []uint64{4, 5, 7, 9, 13, 16}},
		"an address comes between": {check + "\x48\x01\xc8" + both, nil},
		"two bases":                {check + first + "\x48\x03\x78\x08", nil},
		"cut off":                  {check + first, nil},
		"empty":                    {},
	} {
		want := map[uint64]uint64{}
		for _, step := range c.steps {
			want[step] = 1
		}
		if got := memory.ClockRetries([]byte(c.code)); !maps.Equal(got, want) {
			t.Errorf("%s: got %v, want %v", name, got, want)
		}
	}
}
