package actor

import (
	"errors"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/snapshot/outlog"
)

// logInNewestCut returns the source from which a log loads the pages that the worker's disk has lost.
func (in *saver) logInNewestCut(space string) outlog.Source {
	return func() (page.Space, error) {
		writer := in.writer.Load()
		if writer == nil {
			return nil, errors.New("the store has not answered yet")
		}
		return writer.Newest().Space(space), nil
	}
}
