package loopback

import "testing"

// So many draws would repeat one, but for a chance in 3,000.
func TestNoSubnetIsGivenTwice(t *testing.T) {
	given := map[string]bool{}
	for range 1000 {
		subnet, reservation, err := Reserve()
		if err != nil || given[subnet] {
			t.Fatalf("got %q, %v", subnet, err)
		}
		defer reservation.Close()
		given[subnet] = true
	}
}
