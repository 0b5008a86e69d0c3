//go:build known

package devnum

import (
	"os"
	"testing"
)

func TestKnownAStrangersMountTakesANumber(t *testing.T) {
	if !mountBesideAStranger(t, func(*os.File) {}) {
		t.Error("the number is lost")
	}
}
