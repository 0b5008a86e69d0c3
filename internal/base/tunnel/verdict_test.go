package tunnel_test

import (
	"testing"

	"github.com/stet-run/stet/internal/base/tunnel"
)

func TestOnlyAStreamThatTheCutCannotHaveSeenIsOpenedAgain(t *testing.T) {
	cut, later := tunnel.Instant{Epoch: 2, Time: 10}, tunnel.Instant{Epoch: 2, Time: 11}
	for r, want := range map[tunnel.Resumption]bool{
		{Opened: later, Standing: tunnel.Standing{Offered: 9}}:  true,
		{Opened: tunnel.Instant{Epoch: 3}}:                      true,
		{Opened: later, Standing: tunnel.Standing{Passed: 1}}:   false,
		{Opened: later, Standing: tunnel.Standing{Retained: 1}}: false,
		{Opened: cut}: false,
		{Opened: tunnel.Instant{Epoch: 1, Time: 99}}: false,
		{Opened: tunnel.Instant{Epoch: 4}}:           false,
	} {
		if r.Reopens(cut, 4) != want {
			t.Errorf("%+v: want %v", r, want)
		}
	}
}
