package heads

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// This file has what Stet's own store needs in order to hold a worker to the actors that are placed on it.
// See journal/bugs/guards-11-worker-key-writes-tokens.md.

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

// GrantText is what a controller signs to let a node [Table.Claim] a head that stands as it did with that token.
func GrantText(id, token, node string) string {
	return fmt.Sprintf("%q %q %q", id, standing(token), node)
}
