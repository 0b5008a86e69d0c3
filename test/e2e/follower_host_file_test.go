package e2e

import "testing"

func TestANewHostFileGoesToTheFollowerInAnOutage(t *testing.T) {
	t.Parallel()
	a := startHot(t, "2", starved, "--lease=5s")
	startInOutage := func(program, args string) {
		a.ahead()
		faultStores(a.c, "hang")
		a.c.Run("exec", a.Name, "--", "sh", "-c", `setsid $0 $1 >/dev/null 2>&1 & echo $! >$0.pid; until grep -q "($0) S" /proc/$!/stat; do :; done`, program, args)
	}

	startInOutage("sleep", "1d")
	a.ahead()
	faultStores(a.c, "resume")
	a.c.Eventually(func() error { _, err := a.c.Try("checkpoint", a.Name); return err })
	a.c.Run("fsck", a.Name)

	startInOutage("tail", "-f /dev/null")
	a.expectAdoption(func(owner string) {
		a.wipe(owner)
		faultStores(a.c, "resume")
	})
	a.c.Run("exec", a.Name, "--", "sh", "-c", `grep "(tail)" /proc/$(cat tail.pid)/stat`)
	a.c.Run("fsck", a.Name)
}
