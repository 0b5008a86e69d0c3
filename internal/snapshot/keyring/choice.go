package keyring

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/stet-run/stet/internal/snapshot/blob"
)

// ChoiceKey is where the store has the cluster's [Choice].
const ChoiceKey = "access/cluster-key"

// A Choice says which of the cluster's keys is in use. The zero value says that none is, and that actors are not encrypted.
type Choice struct {
	ID     string `json:"id"`
	Serial uint32 `json:"serial"`
	// Complete says that it wraps the keys of every actor, and has been found to since the store's recovery of that name.
	Complete bool   `json:"complete,omitempty"`
	Recovery string `json:"recovery,omitempty"`
	// Index says that the cluster's version lets the index be encrypted, and that Complete covers it.
	Index bool `json:"index,omitempty"`
}

// A MissingError means that a [Cluster] lacks the key that is in use. It is an [ErrNoKey].
type MissingError struct {
	Needed string
	Given  []string
}

func (e *MissingError) Error() string {
	given := "none was given"
	if len(e.Given) > 0 {
		given = "only " + strings.Join(e.Given, " and ") + " was given"
	}
	return fmt.Sprintf("the snapshots are encrypted under the cluster's key %s, and %s: put that key back in cluster.key, from your copy or from retired.key, and issue the controllers' bundles again", e.Needed, given)
}

func (e *MissingError) Unwrap() error { return ErrNoKey }

// ReadChoice returns the choice in a store and the condition for replacing it, or a [*MissingError].
func (c *Cluster) ReadChoice(ctx context.Context, store blob.Store) (choice Choice, _ blob.Condition, _ error) {
	data, etag, err := store.Get(ctx, ChoiceKey)
	if errors.Is(err, blob.ErrNotFound) {
		return choice, blob.Condition{Absent: true}, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &choice)
	}
	if _, missing := c.find(choice.ID); err == nil && missing != nil {
		err = &MissingError{choice.ID, c.ids}
	}
	return choice, blob.Condition{ETag: etag}, err
}
