package chaos

import (
	"strings"
	"testing"
)

func TestAWorkerHoldsExactlyTheActorsThatRunOnIt(t *testing.T) {
	for _, c := range []struct {
		name, volumes, trees string
		clean                bool
	}{
		{"the same in another order", "b a", "a b", true},
		{"an old instance", "a b c", "a b c", false},
		{"one in the place of an actor that has left", "a c", "a c", false},
		{"a second copy", "a a b", "a b", false},
		{"processes without a volume", "a b", "a b c", false},
		{"an actor that is only said to run", "a", "a", false},
		{"a search that finds nothing", "", "", false},
	} {
		if sameActors([]string{"a", "b"}, strings.Fields(c.volumes), strings.Fields(c.trees)) != c.clean {
			t.Errorf("%s: want clean to be %t", c.name, c.clean)
		}
	}
}
