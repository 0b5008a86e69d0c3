package request

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// A request of users has at most maxParts values, where a message or an entry of a map counts as partsPerMessage. That holds the longest command.
// Two bytes can decode to a message of a hundred, which no bound on bytes would see.
const maxParts, partsPerMessage = 160_000, 8

var errTooManyParts = errors.New("the request has too many entries: shorten its lists")

// nodesFiles have the requests that only nodes may send, and that grow with the cluster.
var nodesFiles = []protoreflect.FileDescriptor{v1.File_stet_v1_cluster_proto, v1.File_stet_v1_relay_proto, v1.File_stet_v1_gateway_proto, v1.File_stet_v1_vote_proto}

// checkParts refuses a request that would decode to far more than its size. Count returns its parts, or at least one more than maxParts.
func checkParts(data []byte, m proto.Message, count func([]byte, protoreflect.MessageDescriptor) int) error {
	kind := m.ProtoReflect().Descriptor()
	if len(data)*partsPerMessage > maxParts && !slices.Contains(nodesFiles, kind.ParentFile()) && count(data, kind) > maxParts {
		return errTooManyParts
	}
	return nil
}

// CheckJSON is that check for a body which is not decoded by [Codecs].
func CheckJSON(data []byte) error {
	if jsonParts(data, nil) > maxParts {
		return errTooManyParts
	}
	return nil
}

// binaryParts counts up to the first fault in the encoding, at which decoding fails too. No request's type contains itself.
func binaryParts(data []byte, kind protoreflect.MessageDescriptor) (parts int) {
	for len(data) > 0 && parts <= maxParts {
		number, encoding, size := protowire.ConsumeField(data)
		if size < 0 {
			break
		}
		parts++
		if field := kind.Fields().ByNumber(number); field != nil && field.Message() != nil && encoding == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tagSize:])
			parts += partsPerMessage - 1 + binaryParts(inner, field.Message())
		}
		data = data[size:]
	}
	return parts
}

// jsonParts counts commas and objects, outside strings.
func jsonParts(data []byte, _ protoreflect.MessageDescriptor) (parts int) {
	if bound := bytes.Count(data, []byte(",")) + partsPerMessage*bytes.Count(data, []byte("{")); bound <= maxParts { // That is far quicker.
		return bound
	}
	quoted, escaped := false, false
	for _, c := range data {
		switch {
		case escaped:
			escaped = false
		case c == '\\':
			escaped = true
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == ',':
			parts++
		case c == '{':
			parts += partsPerMessage
		}
	}
	return parts
}
