//go:build known

package command

import (
	"strings"
	"testing"
)

// The packages of 3e6ac60 name a write only by its offset, so a second handle's looks like a repetition of the first's.
func TestKnownTwoHandlesWithoutRequestIDsLoseBytes(t *testing.T) {
	for name, writes := range map[string][2]string{
		"the same bytes":       {"yes\n", "yes\n"},
		"far behind the other": {"keep " + strings.Repeat("-", keptTail), "stop "},
	} {
		t.Run(name, func(t *testing.T) {
			c, s := instance(t, t.TempDir(), 1, false)
			give(t, c, Input{Data: []byte(writes[0]), At: new(uint64(0))})
			_, _, err := c.Write(t.Context(), Input{Data: []byte(writes[1]), At: new(uint64(0))})
			if want := writes[0] + writes[1]; err == nil && s.input.String() != want {
				t.Errorf("both writes succeeded, and the command got %d bytes of %d", s.input.Len(), len(want))
			}
		})
	}
}
