package engine

import (
	"os"
	"slices"
	"strings"
)

// A test adds this file to the engine. Workers 1 and 2 then report no POPCNT and no guard regions.
func init() {
	if line := strings.Join(os.Args, " "); strings.Contains(line, "worker-1.yaml") || strings.Contains(line, "worker-2.yaml") {
		f := localFeatures()
		f.Flags = slices.DeleteFunc(f.Flags, func(flag string) bool { return flag == "popcnt" })
		f.VDSO = slices.DeleteFunc(f.VDSO, func(name string) bool { return name == guardRegions })
		localFeatures = func() Features { return f }
	}
}
