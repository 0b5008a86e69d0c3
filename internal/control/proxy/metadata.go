package proxy

import (
	"encoding/hex"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
)

// A file's metadata is its extended attributes with this prefix.
const (
	attributePrefix = "user.stet."
	// These keep it within the one block that ext4 has for a file's attributes.
	maxMetadataKeys, maxMetadataBytes = 32, 2 << 10

	// dumpMetadata prints that of the files which follow it.
	dumpMetadata = `getfattr -h -d -e hex -m '^user\.stet\.' --absolute-names`
	// labelStep gives $t the attributes in $2, and goes on if it could.
	labelStep = `(set -f; for m in ${2#./}; do setfattr -n "${m%%=*}" -v "${m#*=}" "$t" || exit; done) && `
)

var (
	metadataKey = regexp.MustCompile(`^[A-Za-z0-9._-]{1,128}$`)
	octalEscape = regexp.MustCompile(`\\[0-3][0-7][0-7]`)
)

// attributeWords turns KEY=VALUE pairs into the words of labelStep.
func attributeWords(pairs []string) (string, error) {
	size, words := 0, map[string]string{}
	for _, pair := range pairs {
		key, value, ok := strings.Cut(pair, "=")
		if !ok || !metadataKey.MatchString(key) || !utf8.ValidString(value) || strings.ContainsFunc(value, unicode.IsControl) {
			return "", rpc.Errorf(connect.CodeInvalidArgument, "invalid metadata %.80q: give KEY=TEXT, with a key of letters, digits, dots, dashes and underscores, and no control characters", pair)
		}
		if size, words[key] = size+len(pair), attributePrefix+key+"="; value != "" {
			words[key] += fmt.Sprintf("0x%x", value)
		}
	}
	if len(words) > maxMetadataKeys || size > maxMetadataBytes {
		return "", rpc.Errorf(connect.CodeInvalidArgument, "too much metadata: use at most %d keys and %d bytes", maxMetadataKeys, maxMetadataBytes)
	}
	return strings.Join(slices.Sorted(maps.Values(words)), " "), nil
}

// parseMetadata reads the output of dumpMetadata, and returns each file's by its name.
func parseMetadata(output string) map[string]map[string]string {
	unescape := func(text string) string {
		return strings.ToValidUTF8(octalEscape.ReplaceAllStringFunc(text, func(code string) string {
			b, _ := strconv.ParseUint(code[1:], 8, 8) // The pattern allows nothing else.
			return string([]byte{byte(b)})
		}), "\uFFFD")
	}
	files, current := map[string]map[string]string{}, map[string]string{}
	for line := range strings.SplitSeq(output, "\n") {
		if name, ok := strings.CutPrefix(line, "# file: "); ok {
			current = map[string]string{}
			files[unescape(name)] = current
		} else if attribute, ok := strings.CutPrefix(line, attributePrefix); ok {
			key, coded, _ := strings.Cut(attribute, "=")
			value, _ := hex.DecodeString(strings.TrimPrefix(coded, "0x")) // An empty one may be "".
			current[unescape(key)] = strings.ToValidUTF8(string(value), "\uFFFD")
		}
	}
	return files
}
