package config

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/stet-run/stet/internal/base/pki"
)

// issuedNote begins the line in which a bundle records the settings that it was issued with, so that
// the next issue can tell an operator's edits from those. It is a comment, since earlier releases refuse an unknown key.
const issuedNote = "# stet issue keeps what differs from: "

// settings returns only those of f's keys that are a role's settings.
func (f File) settings(role pki.Role) (settings File) {
	for i := range settingsOf(role) {
		reflect.ValueOf(&settings).Elem().Field(i).Set(reflect.ValueOf(f).Field(i))
	}
	return settings
}

func (f File) appendIssued(data []byte) []byte {
	if f.issued == nil {
		return data
	}
	var keys map[string]any
	_ = yaml.Unmarshal(f.issued.Encode(), &keys) // Encode writes valid YAML,
	line, _ := json.Marshal(keys)                // which holds only text.
	return fmt.Appendf(data, "%s%s\n", issuedNote, line)
}

// parseIssued returns nil if a bundle has no note that can be read.
func parseIssued(data []byte) *File {
	_, rest, found := bytes.Cut(data, []byte("\n"+issuedNote))
	line, _, _ := bytes.Cut(rest, []byte("\n"))
	if issued := new(File); found && yaml.Unmarshal(line, issued) == nil {
		return issued
	}
	return nil
}

// Inherit gives a bundle from [Cluster.Issue] the settings that were edited in the one at path, if that is the same holder's.
// It returns their keys. Of a bundle without [issuedNote], all that differs counts as edited, except the cluster's addresses.
func (f *File) Inherit(path string) (kept []string, _ error) {
	old, err := Load(path)
	if data, _ := readText(path); errors.Is(err, fs.ErrNotExist) || err != nil && !bytes.Contains(data, []byte("identity:")) {
		return nil, nil // There is no bundle.
	} else if err != nil {
		return nil, fmt.Errorf("%w: mend or delete that bundle, whose settings the new one would keep", err)
	}
	id, err := pki.Parse([]byte(f.Identity))
	if err != nil {
		return nil, err
	}
	if was, err := pki.Parse([]byte(old.Identity)); err != nil || was.Role != id.Role || was.Node != id.Node || !bytes.Equal(was.AuthorityPEM(), id.AuthorityPEM()) {
		return nil, nil //nolint:nilerr // It is not this holder's bundle.
	}
	for i, key := range settingsOf(id.Role) {
		now, had := reflect.ValueOf(f).Elem().Field(i), reflect.ValueOf(old).Field(i)
		base := reflect.Zero(had.Type())
		if old.issued != nil {
			base = reflect.ValueOf(*old.issued).Field(i)
		} else if slices.Contains(clusterAddresses, key) && !now.IsZero() {
			continue
		}
		if list, ok := now.Interface().([]string); ok && slices.Contains(additive, key) {
			had = reflect.ValueOf(mergeList(base.Interface().([]string), had.Interface().([]string), list))
		} else if reflect.DeepEqual(had.Interface(), base.Interface()) || strings.HasSuffix(key, "advertise") && moved(base.String(), had.String(), now.String()) {
			continue
		}
		if !reflect.DeepEqual(had.Interface(), now.Interface()) {
			now.Set(had)
			kept = append(kept, key)
		}
	}
	return kept, nil
}

// clusterAddresses are the keys that name other nodes, and additive those whose entries count one by one.
var (
	clusterAddresses = []string{"controllers", "controller-peers", "store-peers", "s3-endpoints", "egress"}
	additive         = []string{"allow", "deny", "hide", "show"}
)

// mergeList makes the changes to now that led from base to edited.
func mergeList(base, edited, now []string) (merged []string) {
	for _, entry := range slices.Concat(now, edited) {
		dropped := slices.Contains(base, entry) && (!slices.Contains(now, entry) || !slices.Contains(edited, entry))
		if !dropped && !slices.Contains(merged, entry) {
			merged = append(merged, entry)
		}
	}
	return merged
}

// moved reports whether a node is issued for another host than before. Base is empty if that is not known.
func moved(base, edited, now string) bool {
	before, _, _ := net.SplitHostPort(cmp.Or(base, edited))
	host, _, _ := net.SplitHostPort(now)
	return host != before
}
