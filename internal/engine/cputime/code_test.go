package cputime

import "testing"

func TestTheReplacementsFitTheirPlaces(t *testing.T) {
	runs, _ := machineCode()
	for start, end := range map[uint64]uint64{replacementsAt: goSyscallAt, overflowAt: cancellableAt} {
		if size := uint64(len(runs[start])); size > end-start {
			t.Errorf("%d bytes lie where %d fit", size, end-start)
		}
	}
}
