package wire

import (
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// RolledBackSince reports whether a user's rollback has ended that epoch or a later one.
func RolledBackSince(losses []heads.Loss, epoch uint64) bool {
	return slices.ContainsFunc(losses, func(l heads.Loss) bool { return l.Requested() && l.Epoch >= epoch })
}

// LastLoss returns the last time that h went back without a user's asking, or nil.
func LastLoss(h heads.Head) *v1.Loss {
	for _, l := range slices.Backward(h.Losses) {
		if l.Requested() {
			continue
		}
		loss := &v1.Loss{Time: timestamppb.New(l.At), Node: l.Node, Generation: l.Generation}
		if !l.CutAt.IsZero() {
			loss.CutTime = timestamppb.New(l.CutAt)
		}
		return loss
	}
	return nil
}
