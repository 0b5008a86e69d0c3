package cli_test

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/snapshot"
)

// Placement and the worker go by that at a restart.
func TestAnExitRecordsTheRoomThatItsFilesNeed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	var a struct{ ID string }
	c.JSON(&a, "run", "--name=a", "--interval=0", "--", "sh", "-c", "head -c 32M /dev/urandom >file")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "exited" })
	h, err := snapshot.NewRepo(storeOf(t, c)).Heads.Get(t.Context(), a.ID)
	if size := h.Footprint; err != nil || size.Files < 32<<20 || size.Memory != 0 {
		t.Errorf("its footprint is %+v, %v", size, err)
	}
}
