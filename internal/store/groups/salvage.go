package groups

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

// This file carries the replicas of a damaged database over to a new one. No host runs on either.

// OwnPrefixes yields the first byte of every key that is in no group's log or space.
func OwnPrefixes(yield func(prefix []byte) bool) {
	for b := byte('a'); b <= 'z'; b++ {
		if b != logPrefix(0)[0] && b != catalog.SpaceOf(0)[0] && !yield([]byte{b}) {
			return
		}
	}
}

// SalvageLog copies a group's log from its end back to the first entry that cannot be read. The new database must have the records under
// [OwnPrefixes]. It returns the least index of a state with which the replica forgets no entry, or zero if it needs no state.
func SalvageLog(from pebble.Reader, to *pebble.DB, group int) (least uint64, _ error) {
	var h header
	if _, err := record.Load(to, headerKey(group), &h); err != nil {
		return 0, err
	}
	for index := h.LastIndex; index > h.StartIndex; index-- {
		entry, closer, unreadable := from.Get(entryKey(group, index))
		switch {
		case unreadable == nil:
			if err := errors.Join(to.Set(entryKey(group, index), entry, pebble.NoSync), closer.Close()); err != nil {
				return 0, err
			}
		case index > h.Commit: // The group may have committed another entry there, from which the later ones do not follow.
			return min(index+1, h.LastIndex), nil
		default:
			return index, nil
		}
	}
	return h.StartIndex, nil
}

// JoinLog has a salvaged log begin at its group's state. A log that contradicts the state is left for the next start to drop.
func JoinLog(db *pebble.DB, group int) error {
	s, _, err := loadReplica(db, group)
	at, h := s.position, s.header
	contradicts := func(e *raftpb.Entry) bool { return e.GetIndex() == at.Index && e.GetTerm() != at.Term }
	if err != nil || uint64(len(s.entries)) == h.LastIndex-h.StartIndex || at.Index > h.LastIndex || slices.ContainsFunc(s.entries, contradicts) {
		return err
	}
	if h.StartIndex, h.StartTerm = at.Index, at.Term; h.Term < at.Term {
		h.Term, h.Vote = at.Term, 0
	}
	return errors.Join(db.DeleteRange(logPrefix(group), entryKey(group, at.Index+1), pebble.NoSync), db.Set(headerKey(group), record.Encode(h), pebble.NoSync))
}

// LogUpTo returns the stored entries of a group that end with a given one, as far back as they can be read and as is kept of applied ones.
func LogUpTo(db pebble.Reader, group int, end LogEnd) (entries [][]byte) {
	for index, size := end.Index, 0; size <= diskBytes; index-- {
		stored, closer, err := db.Get(entryKey(group, index))
		if err != nil {
			break
		}
		var e raftpb.Entry
		stored = slices.Clone(stored)
		if errors.Join(closer.Close(), proto.Unmarshal(stored, &e)) != nil || index == end.Index && e.GetTerm() != end.Term {
			break
		}
		entries, size = append(entries, stored), size+len(stored)
	}
	slices.Reverse(entries)
	return entries
}

// Replay applies to an indexed batch those entries of [LogUpTo] that follow the group's state. They must be committed.
func (p *Position) Replay(batch *pebble.Batch, group int, entries [][]byte) error {
	space := catalog.SpaceOf(group)
	txn, results := space.Begin(batch, 0), map[catalog.Ticket]catalog.Code{}
	for _, stored := range entries {
		var e raftpb.Entry
		err := proto.Unmarshal(stored, &e)
		if err == nil && e.GetIndex() == p.Index+1 {
			_, err = p.apply(txn, &e, results)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(txn.Finish(), batch.Set(space.Position(), record.Encode(p), nil))
}
