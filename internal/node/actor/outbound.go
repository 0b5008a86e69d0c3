package actor

import (
	"bytes"
	"context"
	"errors"
	"io/fs"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/statefile"
	"github.com/stet-run/stet/internal/node/network"
)

const (
	// outboundFile has the rules of an instance that has been given others than those in its record.
	outboundFile = "outbound.json"
	// The addresses that an actor has looked up are in lookupFile for the next worker, and in lookupSpace for the next instance.
	lookupFile, lookupSpace = "lookups", "net/lookups"
)

// restrictAsBefore applies the rules of the record, or those that the instance has been given since.
func (in *parts) restrictAsBefore() error {
	in.sizing.mu.Lock()
	defer in.sizing.mu.Unlock()
	rules, err := statefile.Load[*spec.Outbound](in.path(outboundFile))
	if errors.Is(err, fs.ErrNotExist) {
		rules = in.record.Spec.Outbound
	} else if err != nil {
		return err
	}
	in.sizing.outbound = rules
	return errors.Join(in.injectAsBefore(), in.guard.Apply(rules))
}

// restrictLocked gives the instance other rules. A head has none only if it has never had any, or is from a backup.
func (in *parts) restrictLocked(rules *spec.Outbound) error {
	if rules == nil || rules.Equal(in.sizing.outbound) {
		return nil
	}
	// The file comes first, so that the next worker knows of every link that is restricted.
	if err := statefile.Save(in.path(outboundFile), rules); err != nil {
		return err
	}
	if err := in.guard.Apply(rules); err != nil {
		return err
	}
	in.sizing.outbound = rules
	return nil
}

// lookupChanges is called after the cut, so it has every address that the actor's memory has.
func (in *saver) lookupChanges() []page.Change {
	data, version := in.guard.Save(in.savedLookups)
	if in.savedLookups = version; version == 0 {
		return nil
	} else if data == nil {
		return []page.Change{{Space: lookupSpace}}
	}
	pages := make([]byte, page.Ceil(uint64(len(data))))
	copy(pages, data)
	return []page.Change{{Space: lookupSpace, Reset: true, Written: page.Ranges{{End: uint64(len(pages))}}, Data: bytes.NewReader(pages)}}
}

func (in builder) loadLookups(ctx context.Context, saved page.Space) error {
	present := saved.Present()
	if len(present) == 0 {
		return nil
	}
	data := make([]byte, min(present[0].End, network.MaxSaved))
	if err := saved.Read(ctx, data, 0); err != nil {
		return err
	}
	in.guard.Restore(data)
	return nil
}
