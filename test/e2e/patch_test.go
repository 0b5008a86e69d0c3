package e2e

import (
	"fmt"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// scatter holds 32 MiB that do not compress. For each line in a pipe it changes a byte in every page, and answers with a hash of all.
const scatter = `
import hashlib, os
data = bytearray(os.urandom(32 << 20))
os.mkfifo("answers")
os.mkfifo("orders")
while True:
    if open("orders").read() == "edit\n":
        for i in range(0, len(data), 4096):
            data[i] = (data[i] + 1) % 256
    with open("answers", "w") as answers:
        print(hashlib.sha256(data).hexdigest(), file=answers)
`

func TestScatteredWritesCostLittleAndSurviveADeath(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers", "2")
	c.Run("run", "--name", "a", "--node", "worker-1", "--interval", "0", "--", "python3", "-c", scatter)
	order := func(word string) string {
		return c.Run("exec", "a", "--", "sh", "-c", "until [ -p orders ]; do sleep 0.05; done; echo $0 > orders; cat answers", word)
	}
	var want string
	var uploaded int64
	c.Eventually(func() error { // Patches begin with a page's second change.
		want = order("edit")
		c.Checkpoint("a")
		actor, err := c.Client().Inspect(t.Context(), "a")
		must(t, err)
		cost := actor.GetUsage().GetUploadedBytes() - uploaded
		if uploaded += cost; cost > 4<<20 {
			return fmt.Errorf("the checkpoint took %d bytes", cost)
		}
		return nil
	})
	c.Run("fault", "wipe", "worker-1")
	c.Await("a", func(a localtest.Actor) bool { return a.State == "running" && a.Node == "worker-2" })
	if got := order("tell"); got != want || len(got) < 64 {
		t.Errorf("its memory had the hash %q, and now has %q", want, got)
	}
	c.Run("fsck", "a")
}
