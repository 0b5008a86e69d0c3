//go:build known

package engine_test

import "testing"

func TestKnownAnIgnoredSignalShortensAWriteToAReplacedNumber(t *testing.T) {
	signalDuringALoad(t, "renumbered")
}
