//go:build known

package outlog

import "testing"

// The store has the page, and no cut needs it. An actor that is seldom cut loses all that it has done since its last.
func TestKnownALostPageThatIsSavedEndsItsActor(t *testing.T) {
	l := newSaved(t)
	l.dropSecondPage(t)
	if _, err := l.all(t); len(l.told) > 0 {
		t.Errorf("a read of the log ends the instance: %v", err)
	}
}
