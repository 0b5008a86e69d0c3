package s3

import (
	"bytes"
	"errors"
	"net/http"
	"path"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/store/catalog"
)

// This file holds a worker to the actors whose heads name it. It takes another's head only with a controller's grant.
// A commit is judged by this node's own copy of the head, so it waits for no other node unless that is missing or behind.

var errNotOwner = &apiError{http.StatusForbidden, blob.NotOwnerCode, "a worker changes only its own actors and imports, and stores a host file only with proof of its hash"}

// refuse returns errNotOwner, unless the cluster still has nodes that know no grants.
func (q *request) refuse() error {
	if !q.confined.Load() {
		if found, err := q.exists(heads.ConfinedKey); !found {
			return err
		}
		q.confined.Store(true)
	}
	return errNotOwner
}

func (q *request) exists(name string) (bool, error) {
	_, err := q.backend.Get(q.ctx, catalog.ObjectKey(q.bucket, name))
	if errors.Is(err, catalog.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

func (q *request) titleOf(key string, head catalog.Object) (heads.Title, error) {
	var start bytes.Buffer
	err := q.backend.Read(q.ctx, key, head, 0, min(head.Size, heads.TitleSize), &start)
	return heads.ReadTitle(start.Bytes()), err
}

// permitChange judges a write or a deletion that is no swap of a head.
func (q *request) permitChange(name string, does action) error {
	if q.worker == "" {
		return nil
	}
	switch building := strings.HasPrefix(name, format.BuildsPrefix); {
	case building && format.BuilderOf(name) == q.worker:
		return q.permitUnfinished(name)
	case building, strings.HasPrefix(name, format.EntriesPrefix):
		return q.refuse()
	case format.IsOfHostFile(name): // Only a plain put shows its content: see [request.proveHostFile].
		return q.refuse()
	}
	switch _, head := format.HeadOf(name); head {
	case "":
		return nil
	case name:
		return q.refuse()
	default:
		return q.permitOwner(catalog.ObjectKey(q.bucket, head), does)
	}
}

// permitUnfinished refuses a change to a host file or a build that is whole. A host file of which a part is noted as lost is not.
func (q *request) permitUnfinished(name string) error {
	if whole, err := q.exists(format.LastOf(name)); !whole {
		return err
	}
	if lossy, _ := q.exists(format.LossesKey); lossy && format.IsOfHostFile(name) {
		notes, err := q.backend.List(q.ctx, catalog.Query{Prefix: catalog.ObjectKey(q.bucket, format.LostPrefix+path.Dir(name)+"/"), Limit: 1})
		if err == nil && len(notes.Entries) > 0 {
			return nil
		}
	}
	return q.refuse()
}

func (q *request) permitOwner(key string, does action) error {
	if head, found := q.backend.Peek(key); found && does == write {
		if t, err := q.titleOf(key, head); err == nil && t.Owner.Node == q.worker {
			return nil
		}
	}
	head, err := q.backend.Get(q.ctx, key)
	if errors.Is(err, catalog.ErrNotFound) {
		return q.refuse()
	} else if err != nil {
		return err
	}
	if t, err := q.titleOf(key, head); err != nil || t.Owner.Node == q.worker {
		return err
	}
	return q.refuse()
}

// permitSwap judges a write that has a condition. Tags never repeat, so a head that has the condition's is the one that would be replaced.
// Tag is the new object's, if that is known already, and start returns its first bytes.
func (q *request) permitSwap(name string, cond catalog.Condition, tag string, start func() ([]byte, error)) (err error) {
	id, head := format.HeadOf(name)
	if q.worker == "" || head != name || cond.ETag == "" || cond.ETag == "*" {
		return q.permitChange(name, write)
	}
	key := catalog.ObjectKey(q.bucket, name)
	old, found := q.backend.Peek(key)
	if !found || old.ETag != cond.ETag {
		if old, err = q.backend.Get(q.ctx, key); err != nil {
			return err
		}
	}
	switch old.ETag {
	case cond.ETag:
	case tag:
		return errRepeated
	default:
		return catalog.ErrPrecondition
	}
	was, err := q.titleOf(key, old)
	if err != nil || was.Owner.Node == q.worker {
		return err
	}
	next, err := start()
	if err != nil || q.keys.Granted(heads.ReadTitle(next).Grant, heads.GrantText(id, was.Token, q.worker)) {
		return err
	}
	return q.refuse()
}

// errRepeated means that a swap has been made already, as when it is sent through two nodes.
var errRepeated = errors.New("repeated")

// permitCommit judges all of a commit. A swap that is allowed covers the keys of its actor.
func (q *request) permitCommit(in blob.Entry, c catalog.Command) (err error) {
	judged := map[string]bool{} // by the keys of heads
	if c.Swap != nil {
		err = q.permitSwap(in.Key, c.Swap.Condition, c.Swap.Object.ETag, func() ([]byte, error) { return blob.Expand(in.Data) })
		judged[in.Key] = true
	}
	judge := func(name string, does action) {
		if _, head := format.HeadOf(name); err == nil && (head == "" || head == name || !judged[head]) {
			err, judged[head] = q.permitChange(name, does), true
		}
	}
	if len(in.Pack) > 0 {
		judge(in.PackKey, write)
	}
	for _, name := range in.Drop {
		judge(name, remove)
	}
	return err
}
