package leader

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/index"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/wire"
)

// ActorOf describes an actor, with its URLs at a gateway, and without what only its worker or its head knows.
func ActorOf(v placement.View, gateway index.Member) *v1.Actor {
	a := &v1.Actor{
		Id: v.ID, Name: v.Spec.Name, State: string(v.State), Reason: v.Reason, Node: v.Node, Epoch: v.Epoch, LastError: v.LastError,
		Urls: map[uint32]string{}, Origins: map[uint32]string{}, OriginPattern: gateway.Origins,
		Spec: &v1.Spec{
			Name: v.Spec.Name, Args: v.Spec.Args, Interval: durationpb.New(v.Spec.Interval),
			MemoryBytes: v.Spec.Memory, DiskBytes: v.Spec.Disk, Image: v.Spec.ImageID(),
			IdleAfter: durationpb.New(v.Spec.IdleAfter), DurableReplies: v.Spec.DurableReplies, DurableConnections: v.Spec.DurableConnections,
			Cpus: v.Spec.CPUs, Lifetime: durationpb.New(v.Spec.Lifetime), SuspendAtExpiry: v.Spec.SuspendAtExpiry, Labels: v.Spec.Labels,
		},
		Shared: v.Spec.Shared, Asleep: fellAsleep(v.Record),
		SandboxSecret: sandboxSecret(v.Spec),
	}
	if len(v.Spec.Inject) > 0 {
		a.Spec.Inject = &v1.Inject{Rules: v.Spec.Inject}
	}
	if v.Spec.Outbound != nil {
		a.Spec.Outbound = &v1.Outbound{Allow: v.Spec.Outbound.Rules()}
	}
	if !v.Spec.Expires.IsZero() {
		a.Expires = timestamppb.New(v.Spec.Expires)
	} else if startsLifetime(v.Record) { // It ends no sooner than this.
		a.Expires = timestamppb.New(time.Now().Add(v.Spec.Lifetime))
	}
	if !v.Created.IsZero() {
		a.Created = timestamppb.New(v.Created)
	}
	for _, port := range v.Spec.Ports {
		a.Spec.Ports = append(a.Spec.Ports, uint32(port))
		at := wire.Port{Actor: v.ID, Number: uint32(port), Secret: portToken(v.Spec.URLSecret, port)}
		if gateway.Address != "" {
			a.Urls[at.Number] = at.URL(gateway.Address)
		}
		if gateway.Origins != "" {
			a.Origins[at.Number] = at.Origin(gateway.Origins)
		}
	}
	return a
}

// sandboxSecret is the token of a port that no actor has.
func sandboxSecret(a spec.Actor) string { return portToken(a.URLSecret, 0)[:20] }

// portToken is the secret in the URL of one port. It tells nothing of another's.
func portToken(secret string, port int) string {
	mac := hmac.New(sha256.New, []byte(secret))
	fmt.Fprint(mac, port)
	return hex.EncodeToString(mac.Sum(nil)[:16])
}
