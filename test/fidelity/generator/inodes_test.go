package generator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stet-run/stet/internal/engine/enginetest"
)

// hostFiles returns a new directory of the host's, with the files that inodes.c expects.
func hostFiles(t *testing.T) string {
	dir, err := os.MkdirTemp("/usr/lib", "stet-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	err = os.Chmod(dir, 0o755)
	for n := range 256 {
		err = errors.Join(err, os.WriteFile(fmt.Sprint(dir, "/", n), []byte{byte(n)}, 0o644))
	}
	if err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestRandomChangesToHeldAndWatchedFiles(t *testing.T) {
	inodes, press := enginetest.CompileC(t, "testdata/inodes.c"), enginetest.CompileC(t, "testdata/press.c")
	host := hostFiles(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			a := enginetest.NewOnDisk(t, disk)
			a.Install("/app/inodes", inodes)
			a.Install("/app/press", press)
			programs := []*enginetest.Output{a.Start("/app/inodes", fmt.Sprint(seed), homes[seed%uint64(len(homes))], host)}
			squeeze := pressure{t: t, actor: a, programs: programs, press: a.Start("/app/press")}
			random := rand.New(rand.NewPCG(seed, 0))
			for range *restores {
				compare(programs)
				a.Cut()
				compare(programs)
				if *pressed || random.IntN(2) == 0 {
					t.Log("a restore" + squeeze.apply(random))
					squeeze.restore()
				} else {
					a.Failover()
				}
			}
			compare(programs)
		})
	}
}
