package relay

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stet-run/stet/internal/base/statefile"
)

func TestAnInventoryThatTheDiskHasRefusedIsWrittenLater(t *testing.T) {
	dir := t.TempDir()
	h, _, _, err := openHolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer h.dir.Close()
	h.inventory.add(held{append(make([]byte, keySize), record{Role: inbound, Actor: "a", Epoch: 1}.encode()...), -1})
	obstacle := filepath.Join(dir, inventoryFile+statefile.Draft)
	if err := os.Mkdir(obstacle, 0o700); err != nil {
		t.Fatal(err)
	}
	h.saveInventory()
	if err := os.Remove(obstacle); err != nil {
		t.Fatal(err)
	}
	h.saveInventory()

	next, _, lost, err := openHolder(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer next.dir.Close()
	if !slices.Equal(lost, []stake{{Actor: "a", Epoch: 1}}) {
		t.Errorf("the next worker is told of %v", lost)
	}
}
