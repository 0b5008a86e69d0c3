//go:build known

package engine_test

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/enginetest"
)

func TestKnownOneMremapOverTwoMappingsFails(t *testing.T) {
	enginetest.RunC(t, "testdata/neighbour.c", "joined")
}

func TestKnownNodeRepeatsUUIDsAfterAFailover(t *testing.T) {
	if lost, again := drawAroundAFailover(t); again[0] == lost[0] {
		t.Errorf("%s was drawn twice", lost[0])
	}
}

// The score is the kernel's own for a shortage of the machine's memory, which no test may cause.
func TestKnownAHostsShortageTakesSmallCommandsFirst(t *testing.T) {
	a := enginetest.New(t)
	score := func(size string, command bool) (score int) {
		out := a.StartCommand(engine.Command{Expendable: command, Env: enginetest.Env, Dir: "/app", Args: []string{"python3", "-c", "held = b'x' * " + size + "; print(open('/proc/self/oom_score').read())"}})
		out.Expect("\n")
		if _, err := fmt.Sscan(out.String(), &score); err != nil {
			t.Skip(err)
		}
		return score
	}
	if small, large := score("1", true), score("(200 << 20)", false); small > large {
		t.Errorf("a small command has the score %d, and a large program %d", small, large)
	}
}
