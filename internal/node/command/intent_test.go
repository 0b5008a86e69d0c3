package command

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stet-run/stet/internal/host/fileop/names"
)

func TestARestartFinishesACopyThatOutlastsItsHangup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := sleepers(t.Context(), t, t.TempDir())
		c, err := set.Start(Spec{ID: "copy", Args: []string{"sh"}, Env: []string{names.CopyEnv("record")}, Ephemeral: true})
		if err != nil {
			t.Fatal(err)
		}
		if err := set.HangUp(c); err != nil || !c.process.(*sleeper).hungUp.Load() {
			t.Fatalf("it was not hung up: %v", err)
		}
		synctest.Wait()
		if all := set.Finishers(); len(all) != 1 || !slices.Contains(all[0].Args, "record") {
			t.Errorf("a restart would run %v", all)
		}
	})
}
