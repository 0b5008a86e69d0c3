package fileop

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/stet-run/stet/internal/host/fileop/program"
)

// A file's metadata is its extended attributes with this prefix.
const (
	attributePrefix = program.AttributePrefix
	// These keep it within the one block that ext4 has for a file's attributes.
	maxMetadataKeys, maxMetadataBytes = 32, 2 << 10
)

var metadataKey = regexp.MustCompile(`^[A-Za-z0-9._-]{1,128}$`)

// Attributes turns KEY=VALUE pairs of metadata into the argument of a Write: words of the form NAME= or NAME=0xHEX.
func Attributes(pairs []string) (string, error) {
	size, words := 0, map[string]string{}
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if !ok || !metadataKey.MatchString(key) || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			return "", fmt.Errorf("invalid metadata %.80q: give KEY=TEXT, with a key of letters, digits, dots, dashes and underscores, and no control characters", pair)
		}
		if size, words[key] = size+len(pair), attributePrefix+key+"="; value != "" {
			words[key] += fmt.Sprintf("0x%x", value)
		}
	}
	if len(words) > maxMetadataKeys || size > maxMetadataBytes {
		return "", fmt.Errorf("too much metadata: use at most %d keys and %d bytes", maxMetadataKeys, maxMetadataBytes)
	}
	return strings.Join(slices.Sorted(maps.Values(words)), " "), nil
}
