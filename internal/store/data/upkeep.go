package data

import (
	"context"
	"errors"
	"time"

	"github.com/stet-run/stet/internal/store/catalog"
)

// uploadLife is how long a multipart upload may stay open.
const uploadLife = 7 * 24 * time.Hour

// SettleBlobs sends an empty command to each group that has gone quiet after an upload. Without
// it, a slow copy that lands after its object was deleted would wait as a doubtful orphan.
func (svc *Service) SettleBlobs() {
	for ; svc.groupsTold < svc.view.Groups(); svc.groupsTold++ { // A new group may have inherited a blob that was in play.
		svc.tickets.retell(svc.groupsTold)
	}
	for g := range svc.groupsTold {
		if svc.tickets.news(g) && svc.view.Standing(g) == g {
			ctx, cancel := context.WithTimeout(svc.local.Ctx, svc.pace.Audit)
			_ = svc.Commit(ctx, g, catalog.Command{Op: catalog.Fence}) // An old orphan is fenced in any case.
			cancel()
		}
	}
}

// ExpireUploads aborts the old multipart uploads of the groups that this node leads.
func (svc *Service) ExpireUploads() {
	for g := range svc.view.Groups() {
		if r := svc.local.Host.Report(g); r.Replica == 0 || r.Leader != r.Replica {
			continue
		}
		a, err := svc.ask(svc.local.Ctx, question{Group: g, Query: &catalog.Query{Prefix: catalog.UploadPrefix, Limit: 100_000}})
		for _, e := range a.Page.Entries {
			if time.Since(time.UnixMilli(e.Modified)) > uploadLife {
				err = errors.Join(err, svc.Commit(svc.local.Ctx, g, catalog.Command{Op: catalog.Abort, Upload: e.Key}))
			}
		}
		if err != nil && svc.local.Ctx.Err() == nil {
			svc.local.Log.Warn("cannot expire old uploads", "group", g, "err", err)
		}
	}
}
