package cputime

import "testing"

func TestTheReplacementsFitTheirHalfOfThePage(t *testing.T) {
	if code, _ := machineCode(); len(code) > goSyscallAt-replacementsAt {
		t.Errorf("they take %d bytes", len(code))
	}
}
