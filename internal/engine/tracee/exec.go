package tracee

import (
	"maps"
	"slices"
	"sync"

	"github.com/stet-run/stet/internal/engine/tracee/ptrace"
)

// serverTracers holds the ptrace server's tracers as its keys.
var serverTracers sync.Map

// reapServed collects the dead among all that the ptrace server has seized. A worker sees to that while it lives: see [stopper.spread].
func reapServed() {
	for key := range serverTracers.Range {
		g := key.(*serverTracer)
		g.servedMu.Lock()
		tids := slices.Collect(maps.Keys(g.served))
		g.servedMu.Unlock()
		for _, tid := range tids {
			_, _ = ptrace.Peek(ptrace.Direct{}, tid) // Its tracer's next poll finds it gone.
		}
	}
}
