// Package controls keeps an actor's limits, lifetime, labels and outbound rules from a leader of the second release, which would drop them.
package controls

import (
	"errors"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// ErrUnknown refuses a request that has controls.
var ErrUnknown = errors.New("the leading controller's release knows no limits, lifetimes or labels: upgrade every controller first")

// In reports whether s, which may be nil, has any.
func In(s *v1.Spec) bool {
	return s.GetCpus() != 0 || s.GetLifetime().AsDuration() != 0 || len(s.GetLabels()) > 0 || s.GetOutbound() != nil
}

// OfFork returns those that a fork is asked to have.
func OfFork(req *v1.ForkRequest) *v1.Spec {
	return &v1.Spec{Labels: req.Labels, Lifetime: req.Lifetime}
}

// Known tells from a leader's answer to an empty Update whether it knows them. Update came with the controls, and refuses a request that names no actor.
func Known(answer error) (bool, error) {
	switch connect.CodeOf(answer) {
	case connect.CodeUnimplemented:
		return false, nil
	case connect.CodeInvalidArgument:
		return true, nil
	}
	return answer == nil, answer
}
