//go:build known

package save

import (
	"errors"
	"testing"
)

func TestKnownACutOfAHostThatIsLeavingPassesUntried(t *testing.T) {
	r := newRig(t)
	r.hurried = true
	r.request("")
	r.results[Capture] = []Result{{Mistrial: errors.New("the actor must leave at once")}}
	r.expect("capture settle")
}
