package request

import (
	"encoding/json"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// Codecs refuse a request with too many parts, and an actor's settings if they hold a field that this release does not know. That may be a
// limit which a newer client asks for, and the actor must not run without it. Other messages may have any field.
var Codecs = connect.WithOptions(
	connect.WithCodec(binaryCodec{}), connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
)

var errUnknownSetting = errors.New("the leading controller does not know one of the settings: check their names, or upgrade the controllers")

type binaryCodec struct{}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

// MarshalAppend lets Connect use its pool of buffers.
func (binaryCodec) MarshalAppend(to []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(to, m.(proto.Message))
}

func (binaryCodec) Unmarshal(data []byte, into any) error {
	m := into.(proto.Message)
	if err := checkParts(data, m, binaryParts); err != nil {
		return err
	}
	if err := proto.Unmarshal(data, m); err != nil {
		return err
	}
	switch m.(type) {
	case *v1.RunRequest, *v1.RunArchiveRequest, *v1.ForkRequest, *v1.UpdateRequest:
		return protorange.Range(m.ProtoReflect(), func(path protopath.Values) error {
			if part, ok := path.Index(-1).Value.Interface().(protoreflect.Message); ok && len(part.GetUnknown()) > 0 {
				return errUnknownSetting
			}
			return nil
		})
	}
	return nil
}

// A jsonCodec is its own name.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(m any) ([]byte, error) { return protojson.Marshal(m.(proto.Message)) }

// MarshalAppend lets Connect use its pool of buffers.
func (jsonCodec) MarshalAppend(to []byte, m any) ([]byte, error) {
	return protojson.MarshalOptions{}.MarshalAppend(to, m.(proto.Message))
}

func (jsonCodec) Unmarshal(data []byte, into any) error {
	m := into.(proto.Message)
	if err := checkParts(data, m, jsonParts); err != nil {
		return err
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, m); err != nil {
		return err
	}
	var parts struct {
		Spec json.RawMessage
		Run  struct{ Spec json.RawMessage }
	}
	switch m.(type) {
	case *v1.RunRequest:
		_ = json.Unmarshal(data, &parts) // It has been parsed once.
		return checkKnown(parts.Spec, &v1.Spec{})
	case *v1.RunArchiveRequest:
		_ = json.Unmarshal(data, &parts)
		return checkKnown(parts.Run.Spec, &v1.Spec{})
	case *v1.ForkRequest, *v1.UpdateRequest:
		return checkKnown(data, m.ProtoReflect().New().Interface())
	}
	return nil
}

func checkKnown(data json.RawMessage, m proto.Message) error {
	if len(data) == 0 || string(data) == "null" {
		return nil
	}
	if err := protojson.Unmarshal(data, m); err != nil {
		return fmt.Errorf("%w (%.200s)", errUnknownSetting, err.Error())
	}
	return nil
}
