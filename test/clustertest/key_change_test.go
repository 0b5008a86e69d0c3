package clustertest

import (
	"testing"
)

// The leader before it may have found that head, and died before it stored that.
func TestANewLeaderChecksTheHeadsBeforeItLetsAnEarlierKeyGo(t *testing.T) {
	t.Parallel()
	c, old, key, takeBack := changedKey(t)
	id := c.inspect("a").Id
	c.kill("c1")
	takeBack()
	c.restartWith(old, key)
	c.awaitKey(key)
	equal(t, c.storedHead(id).Keys.By, key.ID())
}
