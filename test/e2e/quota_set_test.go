package e2e

import (
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func TestQuotaSetChangesOnlyWhatItIsGiven(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	c.Run("quota", "set", "acme", "--actors", "1", "--memory", "64MiB", "--stored", "1GiB")
	c.Run("quota", "set", "acme", "--actors", "2", "--stored", "0")
	quotas, err := c.Client().Quotas(t.Context())
	if err != nil || len(quotas) != 1 {
		t.Fatal(quotas, err)
	}
	if limit := quotas[0].Limit; limit.Actors != 2 || limit.MemoryBytes != 64<<20 || limit.StoredBytes != 0 {
		t.Errorf("the limits are %v", limit)
	}
}
