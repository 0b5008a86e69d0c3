//go:build known

package e2e

import (
	"testing"
	"time"
)

func TestKnownANewHostFileKeepsCutsFromTheFollowerInAnOutage(t *testing.T) {
	a := startHot(t, "2", starved, "--lease=5s")
	a.ahead()
	faultStores(a.c, "hang")
	defer faultStores(a.c, "resume")
	a.c.Run("exec", a.Name, "--", "sh", "-c", "setsid -f tail -f /dev/null >/dev/null 2>&1")
	time.Sleep(20 * time.Second)
	if age := a.c.Inspect(a.Name).FollowerAgeMS; age == nil || *age > 15_000 {
		t.Error("its follower has had no cut since it ran another program")
	}
}
