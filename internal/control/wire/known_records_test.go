//go:build known

package wire

import "testing"

// The reader began, or last took up its stream, when its own branch no longer kept the mark of the rollback either.
func TestKnownARollForwardBetweenTwoLongLogsSkipsLines(t *testing.T) {
	common := then(nil, 1000, "a")
	_, cursor := hear(t, then(common, 2000, "2vwxy")[3:], nil)
	if got, _ := hear(t, then(then(common, 1000, "bcdefg"), 3000, "3")[3:], cursor); got != "!defg3" {
		t.Errorf("heard %q, not %q", got, "!defg3")
	}
}
