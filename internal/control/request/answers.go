package request

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

const (
	// maxAnswer bounds the answers of which any tenant can have many kept. A larger one is abridged.
	maxAnswer = 2 << 10
	// maxReport bounds the others, which list actors for an admin. A larger one is made anew from the call's mark.
	maxReport = 256 << 10
)

// An actorAnswer describes the actor that a call was about.
type actorAnswer interface {
	proto.Message
	GetActor() *v1.Actor
}

// answerOf returns nil for an outcome that is not final, or too large to keep.
func answerOf(res proto.Message, err error) *ledger.Answer {
	switch code := connect.CodeOf(err); {
	case err == nil:
		abridged := false
		if proto.Size(res) > maxAnswer {
			res = proto.Clone(res)
			abridged = abridge(res)
		}
		if body, err := proto.Marshal(res); err == nil && len(body) <= maxReport {
			return &ledger.Answer{Body: body, Abridged: abridged}
		}
	case code == connect.CodeInvalidArgument, code == connect.CodeNotFound, code == connect.CodeAlreadyExists,
		code == connect.CodeFailedPrecondition, code == connect.CodeAborted:
		return &ledger.Answer{Code: uint32(code), Body: []byte(brief(rpc.Message(err)))}
	}
	return nil
}

func brief(text string) string { return fmt.Sprintf("%.500s", text) }

// abridge shortens long texts, and reports whether it has taken out the parts of an actor that never change.
func abridge(res proto.Message) bool {
	switch res := res.(type) {
	case *v1.Image:
		res.Source = brief(res.Source)
	case actorAnswer:
		if a := res.GetActor(); a.GetSpec() != nil {
			a.Reason, a.LastError = brief(a.Reason), brief(a.LastError)
			a.Spec.Args, a.Spec.Labels, a.Spec.Outbound, a.Spec.Inject, a.Urls, a.Origins = nil, nil, nil, nil, nil, nil
			return true
		}
	}
	return false
}

// replay fills res with a kept answer. What was taken out of an abridged one comes from its actor, unless that has been removed.
func (b *Book) replay(ctx context.Context, answer *ledger.Answer, res proto.Message) error {
	if answer.Code != 0 {
		return connect.NewError(connect.Code(answer.Code), errors.New(string(answer.Body)))
	}
	err := proto.Unmarshal(answer.Body, res)
	about, ok := res.(actorAnswer)
	if err != nil || !ok || !answer.Abridged {
		return err
	}
	a := about.GetActor()
	whole, err := b.index.Describe(ctx, a.Id)
	if whole == nil {
		return err
	}
	a.Spec.Args, a.Spec.Labels, a.Spec.Outbound, a.Spec.Inject, a.Urls, a.Origins = whole.Spec.Args, whole.Spec.Labels, whole.Spec.Outbound, whole.Spec.Inject, whole.Urls, whole.Origins
	later := func(port uint32, _ string) bool { return !slices.Contains(a.Spec.Ports, port) }
	maps.DeleteFunc(a.Urls, later)
	maps.DeleteFunc(a.Origins, later)
	return nil
}
