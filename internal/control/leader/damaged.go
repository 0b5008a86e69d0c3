package leader

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// This file keeps actors in sight that have no record, because their heads were damaged when the index was rebuilt.

// A DamagedActor is such a one, under the name that its head still shows or else as damaged-ID. It is the error of every call for that name, and a [format.ErrCorrupt].
type DamagedActor struct{ ID, Name string } //nolint:errname // It is listed too.

func (a DamagedActor) Error() string {
	return fmt.Sprintf("the head of %s is damaged: the cluster's operator must put back or delete %s%s in the store", a.Name, format.HeadPrefix, a.ID)
}

func (DamagedActor) Unwrap() error { return format.ErrCorrupt }

// DamagedActors returns them, and counts those whose heads show no name.
func (s State) DamagedActors() (named []DamagedActor, nameless int) {
	for id := range s.Damaged() {
		if name, ok := s.t.Heads.damagedNames.Load(id); ok {
			named = append(named, DamagedActor{id, name.(string)})
		} else {
			named, nameless = append(named, DamagedActor{id, "damaged-" + id}), nameless+1
		}
	}
	return named, nameless
}

// noRecord returns the error for a name that the index lacks.
func (s State) noRecord(name string) error {
	named, nameless := s.DamagedActors()
	for _, a := range named {
		if a.Name == name {
			return connect.NewError(connect.CodeFailedPrecondition, a)
		}
	}
	if nameless > 0 {
		return rpc.Errorf(connect.CodeNotFound, "no actor is named %s, unless it is one whose head cannot be read: see stet fsck", name)
	}
	return rpc.Errorf(connect.CodeNotFound, "no actor is named %s: stet ls shows those there are", name)
}
