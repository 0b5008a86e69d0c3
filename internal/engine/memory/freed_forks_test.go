package memory_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// The child still needs the pages at the cut, so the kernel can take them only after it.
func TestPagesFreedAfterAForkStillMakeRoom(t *testing.T) {
	for _, how := range []string{"once", "again"} {
		for _, moves := range []int{0, 2} {
			t.Run(fmt.Sprintf("%s, %d moves", how, moves), func(t *testing.T) {
				t.Parallel()
				a := enginetest.New(t)
				a.Memory, a.Timeout = 136<<20, slowSteps
				a.Move()
				out := a.StartC("testdata/freed_late.c", how)
				out.Expect("forked\n")
				a.Cut()
				out.Send("\n")
				out.Expect("freed\n")
				for range moves {
					a.Move()
				}
				out.Send("\n")
				out.Succeed()
			})
		}
	}
}

func TestForksKeepTheFreedPagesThatTheyHaveWrittenAgain(t *testing.T) {
	for _, how := range []string{"plain", "huge", "hidden", "lent", "restless"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			a := enginetest.New(t)
			a.Timeout = slowSteps
			out := a.StartC("testdata/refreed.c", how)
			out.Expect("forked\n")
			for round := range 4 {
				if round%2 == 0 {
					a.Cut()
				} else {
					a.Move()
				}
				forks := strings.Count(out.String(), "forked\n")
				out.Send("\n")
				out.ExpectCount("forked\n", forks+1)
			}
		})
	}
}
