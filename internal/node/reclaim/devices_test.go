package reclaim

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyTheSwapThatTheSettingAllowsIsUsed(t *testing.T) {
	sysfs := t.TempDir()
	for path, text := range map[string]string{
		"disk/size": "1", "zram/comp_algorithm": "lz4", "idle/comp_algorithm": "lz4", "idle/backing_dev": "none",
		"writeback/comp_algorithm": "lz4", "writeback/backing_dev": "/dev/vdb",
		"luks/dm/uuid": "CRYPT-LUKS2-1", "luks/slaves/disk/size": "1", "random-key/dm/uuid": "CRYPT-PLAIN-swap", "integrity/dm/uuid": "CRYPT-INTEGRITY-1",
		"lvm/dm/uuid": "LVM-1", "lvm/slaves/a/dm/uuid": "CRYPT-LUKS1-1", "half/slaves/a/dm/uuid": "CRYPT-LUKS1-1", "half/slaves/b/size": "1",
	} {
		path = filepath.Join(sysfs, path)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(text+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		devices []string
		private bool
	}{
		{[]string{"zram"}, true}, {[]string{"idle", "luks", "random-key", "lvm"}, true}, {[]string{"disk"}, false}, {[]string{"writeback"}, false},
		{[]string{"integrity"}, false}, {[]string{"half"}, false}, {[]string{"unknown"}, false}, {[]string{"disk", "zram"}, false},
	} {
		var s Swap
		for _, device := range c.devices {
			s.add(device, filepath.Join(sysfs, device))
		}
		if err := s.Usable(Private); (err == nil) != c.private || s.Usable(Any) != nil || s.Usable(None) == nil || s.Usable("") == nil {
			t.Errorf("%v: %+v gave %v", c.devices, s, err)
		}
	}
	if (Swap{}).Usable(Any) == nil || Setting("yes").Check() == nil {
		t.Error("no swap, or no setting, has passed for one")
	}
}
