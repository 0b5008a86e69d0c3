//go:build known

package controller

import (
	"testing"
	"time"
)

// The worker has died before this leader's term.
func TestKnownAnAgeRestsOnTwoClocks(t *testing.T) { checkShownAge(t, time.Hour, false, 10*time.Minute) }
