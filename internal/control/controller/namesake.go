package controller

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/placement"
)

// This file keeps the repetition of a call from an actor that has taken the name meanwhile. Only lengths of time are compared, so no clocks need agree.

// ageOf returns for how long an actor has existed, or nil if only a wall clock could tell.
func ageOf(v placement.View) *durationpb.Duration {
	if v.Created == v.Created.Round(0) { //nolint:staticcheck // Only == tells that it has no monotonic reading, as when it comes from the index.
		return nil
	}
	return durationpb.New(time.Since(v.Created))
}

// checkNamesake refuses a repetition whose call is older than the actor that the leader has found, when it was asked then.
func checkNamesake(ctx context.Context, asked time.Time, name string, found *v1.LocateResponse) error {
	start := startOf(ctx)
	waited := asked.Sub(start.latest)
	// The hundredth is for clocks that run at different rates.
	if start.attempt <= 1 || found.Age == nil || found.Age.AsDuration() >= waited-waited/100 {
		return nil
	}
	return rpc.Errorf(connect.CodeNotFound, "the call was not repeated, since %s is newer than it: any earlier actor of that name has been removed", name)
}
