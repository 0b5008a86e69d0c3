package engine

import (
	"errors"
	"time"

	"github.com/stet-run/stet/internal/engine/fileref"
	"github.com/stet-run/stet/internal/engine/memory"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// One checkpoint goes on past passing obstacles for checkpointTime, and for checkpointTries cuts at least.
const checkpointTime, checkpointTries = 10 * time.Second, 2

// throttledTries is how many cuts may be given up for their length: the last two slow the actor all they can.
const throttledTries = 4

// searchTries is how many cuts may go to finding watched files. A program that is starting adds more during a slow search.
const searchTries = 5

// errLimitGrows marks a cut whose stops were slow, and have yet to be given their longest limit.
// On a starved host a checkpoint's time is over long before that.
var errLimitGrows = errors.New("the next stop gets longer")

// WorthAnotherCut reports whether a checkpoint that began then should go on, after so many
// cuts of which the last failed with err. Even a slow first cut is followed by a second,
// because it may have spent its time finding what that one needs, such as watched files.
// A pause that was given up for its length, for a late thread, or because a sleeper spoilt it, has likewise made the next more likely to work.
func WorthAnotherCut(err error, began time.Time, cuts int) bool {
	return errors.Is(err, memory.ErrNotYet) || errors.Is(err, errLimitGrows) ||
		errors.Is(err, memory.ErrTooMuch) && cuts < throttledTries ||
		errors.Is(err, tracee.ErrWoken) && cuts <= mostSpoilt ||
		errors.Is(err, fileref.ErrSearched) && cuts < searchTries ||
		errors.Is(err, tracee.ErrBusy) && (cuts < checkpointTries || time.Since(began) < checkpointTime)
}
