package heads

import (
	"bytes"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot/format"
)

// A DamagedError says that a head fails its checksum. It is a [format.ErrCorrupt].
type DamagedError struct {
	// Name is the actor's, unless the damage has taken it. Nothing vouches for it, so it serves only to report that damage.
	Name string
}

func (*DamagedError) Error() string { return format.ErrCorrupt.Error() + ": head fails its checksum" }

func (*DamagedError) Unwrap() error { return format.ErrCorrupt }

func damageOf(stored []byte) error {
	_, rest, _ := bytes.Cut(stored, []byte(`"spec":{"name":"`))
	if name, _, whole := bytes.Cut(rest, []byte(`"`)); whole && spec.ValidateQualified(string(name)) == nil {
		return &DamagedError{string(name)}
	}
	return &DamagedError{}
}
