package service

import (
	"cmp"
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/feed"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// feedWait is how long a call waits for a record.
const feedWait = 10 * time.Second

// A feedService reads tenants' feeds.
type feedService struct {
	term  *leader.Term
	store blob.Store
}

// ReadFeed implements the API.
func (svc feedService) ReadFeed(ctx context.Context, req *connect.Request[v1.ReadFeedRequest]) (*connect.Response[v1.ReadFeedResponse], error) {
	own := cmp.Or(caller.Tenant(ctx), spec.DefaultTenant)
	tenant := cmp.Or(req.Msg.Tenant, own)
	if err := spec.ValidateTenant(tenant); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if caller.IsTenant(ctx) && tenant != own {
		return nil, rpc.Errorf(connect.CodePermissionDenied, "a token reads only its own tenant's feed: leave out the tenant")
	}
	waiting, cancel := context.WithTimeout(ctx, feedWait)
	defer cancel()
	for {
		grown := svc.term.FeedGrown(tenant)
		res, err := svc.page(ctx, tenant, req.Msg)
		if err != nil || len(res.Records) > 0 || !req.Msg.Wait || req.Msg.ToEnd || chans.Await(waiting, grown) != nil {
			return connect.NewResponse(res), err
		}
	}
}

func (svc feedService) page(ctx context.Context, tenant string, req *v1.ReadFeedRequest) (*v1.ReadFeedResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if req.ToEnd {
		end, err := feed.End(ctx, svc.store, tenant)
		return &v1.ReadFeedResponse{Cursor: end}, err
	}
	records, err := feed.Read(ctx, svc.store, tenant, req.After, svc.term.FeedRecovery)
	if errors.Is(err, feed.ErrCursor) {
		return nil, connect.NewError(connect.CodeOutOfRange, err)
	}
	const most = 128 // With the largest labels they still fit in a message.
	res := &v1.ReadFeedResponse{Cursor: req.After}
	for _, r := range records[:min(len(records), most)] {
		res.Records, res.Cursor = append(res.Records, feedRecordOf(r)), r.Number
	}
	return res, err
}

func feedRecordOf(r feed.Record) *v1.FeedRecord {
	m := &v1.FeedRecord{
		Cursor: r.Number, AfterGap: r.AfterGap, Time: timestamppb.New(r.Time), Id: r.Actor, Name: spec.Bare(r.Name), Kind: string(r.Kind), State: string(r.State),
		By: r.By, Cause: r.Cause, Epoch: r.Epoch, Labels: r.Labels, MemoryBytes: r.Memory, Cpus: r.CPUs, DiskUsedBytes: r.Disk,
		RunningSeconds: float64(r.Use.RanMillis) / 1e3, CpuSeconds: float64(r.Use.CPUMillis) / 1e3, MemoryMibSeconds: float64(r.Use.MemoryMiBMillis) / 1e3,
		SentBytes: r.Use.Sent + r.Use.RelaySent, ReceivedBytes: r.Use.Received + r.Use.RelayReceived, UploadedBytes: r.Use.Stored,
	}
	if r.ExitCode != nil {
		m.ExitCode, m.Unsent = new(int32(*r.ExitCode)), r.Unsent
	}
	return m
}
