package groups

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

func (r *replica) applyEntries() {
	for {
		messages := r.applies.take(r.ctx)
		if messages == nil {
			return
		}
		if err := r.apply(messages); err != nil {
			r.host.cfg.Fail(fmt.Errorf("apply to group %d: %w", r.group, err))
			return
		}
	}
}

// apply does not sync: after a crash, the log has whatever the space has lost.
func (r *replica) apply(messages []*raftpb.Message) error {
	r.applyMu.Lock()
	defer r.applyMu.Unlock()
	if r.ctx.Err() != nil {
		return nil
	}
	batch := r.host.cfg.DB.NewIndexedBatch()
	defer batch.Close()
	space := catalog.SpaceOf(r.group)
	txn := space.Begin(batch, r.id)
	at := r.stored
	results := map[catalog.Ticket]catalog.Code{}
	type seatChange struct {
		index  uint64
		change *raftpb.ConfChange
	}
	var changes []seatChange
	var size int64
	for _, m := range messages {
		for _, e := range m.GetEntries() {
			if e.GetIndex() <= at.Index {
				continue // a snapshot has overtaken it
			}
			size += entryOverhead + int64(len(e.GetData()))
			if change, err := at.apply(txn, e, results); err != nil {
				return err
			} else if change != nil {
				changes = append(changes, seatChange{at.Index, change})
			}
		}
	}
	if err := errors.Join(txn.Finish(), batch.Set(space.Position(), record.Encode(at), nil)); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	r.stored = at
	r.host.cfg.Budget.Deleted(txn.Freed)
	r.host.cfg.Observer.Applied(r.group, txn.Effects)
	r.do(func() {
		for _, c := range changes {
			if c.index > r.restored {
				r.raft.ApplyConfChange(c.change)
			}
		}
		r.advanceLocked(at)
		for _, m := range messages {
			r.respondLocked(m)
		}
		r.answerLocked(results)
		r.releaseLocked()
		r.retention.bytes += size
		r.truncateLocked()
	})
	return nil
}

func (r *replica) advanceLocked(at Position) {
	if at.Split.Groups != r.position.Split.Groups {
		r.host.splits.push(struct{}{})
	}
	r.position = at
}

// apply takes the next entry. It returns the change of seats that it is, or adds the result of its command to results.
func (p *Position) apply(txn *catalog.Txn, e *raftpb.Entry, results map[catalog.Ticket]catalog.Code) (change *raftpb.ConfChange, _ error) {
	p.Index, p.Term = e.GetIndex(), e.GetTerm()
	if e.GetType() == raftpb.EntryConfChange {
		change = &raftpb.ConfChange{}
		if err := proto.Unmarshal(e.GetData(), change); err != nil {
			return nil, err
		}
		p.Seats = p.Seats.after(change, p.Index)
	} else if len(e.GetData()) > 0 {
		var c catalog.Command
		if err := record.Decode(e.GetData(), &c); err != nil {
			return nil, err
		}
		results[c.Ticket] = p.run(txn, &c)
	}
	return change, nil
}

// run applies a command, unless the group is closed to it.
func (p *Position) run(txn *catalog.Txn, c *catalog.Command) catalog.Code {
	switch {
	case c.Op == catalog.Close:
		p.Closed = true
		return 0
	case p.Closed && !c.Privileged:
		return catalog.ErrClosed
	case c.Op == catalog.Split || c.Op == catalog.Release:
		if !p.Closed {
			p.split(txn, c)
		}
		return 0
	}
	code := txn.Apply(c, p.Seats.All())
	p.Closed = p.Closed && (c.Op != catalog.Reopen || code != 0)
	return code
}
