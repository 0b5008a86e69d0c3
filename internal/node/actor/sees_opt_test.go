package actor

import "testing"

func TestOnlyTheOperatorsActorsAndTheirCopiesSeeOpt(t *testing.T) {
	for names, want := range map[[2]string]bool{{"a", ""}: true, {"acme/copy", "base"}: true, {"acme/a", ""}: false, {"acme/fork", "acme/a"}: false} {
		if seesOpt(names[0], names[1]) != want {
			t.Errorf("%q: want %v", names, want)
		}
	}
}
