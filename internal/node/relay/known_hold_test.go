//go:build known

package relay

import (
	"testing"
	"time"
)

// Its messages are frames of four bytes, which it sends as the server's stream goes on.
func TestKnownAMessageOfAWindowUpdatesSizeWaitsForARoutineCut(t *testing.T) {
	began, message := time.Unix(1, 0), tlsRecord(23, frameHeader+4)
	var rule holdRule
	v := holdView{now: began, kind: kindOf(message, true), written: uint64(len(message)), input: 2000, heard: began}
	for action, until := rule.next(v); action == linger; action, until = rule.next(v) {
		v.now, v.heard, v.input = until, until, v.input+100
	}
	if waited := v.now.Sub(began); waited > cutPatience {
		t.Errorf("it has waited for %v", waited)
	}
}
