//go:build known

package command

import (
	"fmt"
	"strings"
	"testing"
)

func TestKnownAWriteWithoutAnOffsetIsDoubledIfItIsRepeatedVeryLate(t *testing.T) {
	c, s := instance(t, t.TempDir(), 1, false)
	late := Input{Data: []byte("once"), Request: "late"}
	give(t, c, late)
	for i := range keptWrites {
		give(t, c, Input{Data: []byte("-"), Request: fmt.Sprint(i)})
	}
	_, _, _ = c.Write(t.Context(), late) // A refusal would do.
	if n := strings.Count(s.input.String(), "once"); n != 1 {
		t.Errorf("the command got it %d times", n)
	}
}
