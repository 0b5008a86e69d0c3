package request

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
)

func TestARequestCannotDecodeToFarMoreThanItsSize(t *testing.T) {
	for name, c := range map[string]struct {
		request proto.Message
		want    error
	}{
		"empty steps":         {&v1.BuildRequest{Steps: &v1.Steps{Steps: slices.Repeat([]*v1.Steps_Step{{}}, 30_000)}}, errTooManyParts},
		"empty arguments":     {&v1.RunRequest{Spec: &v1.Spec{Args: make([]string, 200_000)}}, errTooManyParts},
		"the longest command": {&v1.RunRequest{Spec: &v1.Spec{Args: make([]string, spec.MaxCommand)}}, nil},
		"text like JSON":      {&v1.BuildRequest{Start: strings.Repeat(`\",{`, 200_000)}, nil},
	} {
		for _, codec := range []connect.Codec{binaryCodec{}, jsonCodec("json")} {
			data, err := codec.Marshal(c.request)
			if err == nil {
				err = codec.Unmarshal(data, c.request.ProtoReflect().New().Interface())
			}
			if !errors.Is(err, c.want) {
				t.Errorf("%s in %s gave %v", name, codec.Name(), err)
			}
		}
	}
}
