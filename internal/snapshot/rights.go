package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// This file has what Stet's own store needs in order to hold a worker to the actors that are placed on it,
// and how a worker gets the rest done. See journal/bugs/guards-11-worker-key-writes-tokens.md.

// ConfinedKey exists once every worker and controller knows grants. Until then the store lets any worker change any actor.
const ConfinedKey = "access/confined"

// TitleSize is how much of a stored head holds its [Title].
const TitleSize = 1 << 10

// A Title is the start of a head, which says who may change the actor.
type Title struct {
	Token, Grant string
	Owner        Owner
}

// ReadTitle parses the start of a stored head, at a cost that does not grow with the head. It leaves out what it cannot read.
func ReadTitle(start []byte) (t Title) {
	_, head, _ := bytes.Cut(start, []byte(`"head":`))
	d := json.NewDecoder(bytes.NewReader(head))
	fields := map[json.Token]any{"token": &t.Token, "grant": &t.Grant, "owner": &t.Owner}
	_, err := d.Token()
	for name := json.Token(nil); err == nil && name != "owner"; {
		if name, err = d.Token(); err == nil && fields[name] != nil {
			err = d.Decode(fields[name])
		} else if err == nil {
			err = d.Decode(new(json.RawMessage))
		}
	}
	return t
}

// GrantText is what a controller signs to let a node [Repo.Claim] a head that stands as it did with that token.
func GrantText(id, token, node string) string {
	return fmt.Sprintf("%q %q %q", id, standing(token), node)
}

// HeadOf returns the actor whose head or pack a key names, and the key of that head. Both are empty for any other key.
func HeadOf(key string) (id, head string) {
	if id, ok := strings.CutPrefix(key, headPrefix); ok {
		return id, key
	}
	if rest, ok := strings.CutPrefix(key, dataRoot); ok {
		id, _, _ = strings.Cut(rest, "/")
		return id, headPrefix + id
	}
	return "", ""
}

// LastOf returns the key that is written last of the host file or the image to which a key belongs, or nothing.
func LastOf(key string) string {
	for prefix, last := range map[string]string{hostFilesPrefix: countName, buildsPrefix: descriptionName} {
		rest, ok := strings.CutPrefix(key, prefix)
		if name, _, isPart := strings.Cut(rest, "/"); ok && isPart {
			return prefix + name + "/" + last
		}
	}
	return ""
}

// unlessFinished passes over the refusal to change a host file or an image that is whole.
func unlessFinished(err error) error {
	if errors.Is(err, blob.ErrNotOwner) {
		return nil
	}
	return err
}

// WithSweeper returns a repo that has sweep do each [Repo.Sweep] which needs more than a worker's rights:
// that of an actor which has left, or of a fork which lets go of its ancestors.
func (r *Repo) WithSweeper(sweep func(ctx context.Context, id string) error) *Repo {
	with := *r
	with.sweeper = sweep
	return &with
}

// orSweeper returns the outcome of a sweep, which the sweeper repeats if the store has refused it.
func (r *Repo) orSweeper(ctx context.Context, id string, err error) error {
	if r.sweeper != nil && errors.Is(err, blob.ErrNotOwner) {
		return r.sweeper(ctx, id)
	}
	return err
}
