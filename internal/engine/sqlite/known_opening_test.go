//go:build known

package sqlite_test

import "testing"

func TestKnownACutInsideSQLitesOpenNeedsItsDeviceNumber(t *testing.T) {
	args := command(t, "again")
	for n := range 450 {
		if run(t, args, n) {
			t.Fatalf("it is refused %d instructions after the fstat", n)
		}
	}
}
