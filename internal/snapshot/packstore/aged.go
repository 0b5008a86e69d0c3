package packstore

import "time"

// A provisional cut's pack that has lived for lasting is written back, with so many others at most.
const lasting, lastingWidth = 12 * time.Second, 2

var lastingTurns = make(chan struct{}, lastingWidth)

// writeBackLater spares the disk a pack that dies young, and keeps the others from staying dirty.
func writeBackLater(path string) {
	time.AfterFunc(lasting, func() {
		lastingTurns <- struct{}{}
		_ = writeBack(path) // It may have gone, and is verified when it is read.
		<-lastingTurns
	})
}
