package memory

import (
	"errors"
	"testing"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Listings returns the mappings of a stopped thread as a cut lists them, and as smaps does.
func Listings(tid pidns.HostPID) (quick, full []Mapping, err error) {
	listed, err := listMappings(tid, true)
	for _, v := range listed {
		if v.Kind == Anonymous {
			v.Offset = 0 // smaps does not show it
		}
		quick = append(quick, v.Mapping)
	}
	read, failure := readMaps(pidDir(tid) + "/smaps")
	for _, v := range read {
		full = append(full, v.Mapping)
	}
	return quick, full, errors.Join(err, failure)
}

// Inspected returns why this host's mappings are listed from smaps, if they are.
func Inspected() error {
	_, err := hostInspector()
	return err
}

// WithoutInspector has a test that is not parallel run as on a kernel without BTF.
func WithoutInspector(t *testing.T) {
	old := hostInspector
	hostInspector = func() (*inspector, error) { return nil, errors.ErrUnsupported }
	t.Cleanup(func() { hostInspector = old })
}

// AfterLending has a test that is not parallel run f in each pause, once the loans are settled.
func AfterLending(t *testing.T, f func()) {
	old := afterLending
	afterLending = f
	t.Cleanup(func() { afterLending = old })
}

// WithUnknownVDSO has a test that is not parallel run as on a kernel whose clock readings cannot be sent back.
func WithUnknownVDSO(t *testing.T) {
	unknownForm = true
	t.Cleanup(func() { unknownForm = false })
}

// AfterListing has a test that is not parallel run f in each round, once the running actor's mappings are listed.
func AfterListing(t *testing.T, f func()) {
	old := afterListing
	afterListing = f
	t.Cleanup(func() { afterListing = old })
}

// BeforeWeighing has a test that is not parallel run f between a pause and the trial of its family's restore.
func BeforeWeighing(t *testing.T, f func()) {
	old := beforeWeighing
	beforeWeighing = f
	t.Cleanup(func() { beforeWeighing = old })
}
