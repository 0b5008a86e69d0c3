package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/join"
)

// Admit returns the node that a service account's token stands for. It lets a new worker join only on a node whose next drain would wait for it.
// On a node that is leaving it waits until the operator has had Stet cordon it, or it would take actors on one that counts as drained.
// A worker that is turned away asks again.
func (n Nodes) Admit(ctx context.Context, token string) (join.Holder, error) {
	holder, node, err := n.review(ctx, token)
	if err != nil || holder.Role != pki.Worker {
		return holder, err
	}
	hindrance := n.checkHeld(ctx, node)
	if hindrance == nil {
		return holder, nil
	}
	nodes, err := n.Stet.Nodes(ctx)
	if err != nil {
		return join.Holder{}, fmt.Errorf("%w, and Stet does not say whether it knows %s: %w", hindrance, holder.Name, err)
	}
	if !slices.ContainsFunc(nodes, func(known *v1.Node) bool { return known.Role == string(pki.Worker) && known.Name == holder.Name }) {
		return join.Holder{}, fmt.Errorf("%s cannot join yet: %w", holder.Name, hindrance)
	}
	return holder, nil
}

// checkHeld fails unless the node stays, and has a hold that runs.
func (n Nodes) checkHeld(ctx context.Context, node *corev1.Node) error {
	f, worker := &facts{node: node}, workerName(node.Name)
	if err := n.readAfresh(ctx, worker, f); err != nil {
		return err
	}
	if d := f.findDeparture(n.Taints, func(string) time.Time { return time.Now() }); d.leaving != "" {
		return fmt.Errorf("its node is leaving, as %s", d.leaving)
	}
	if !slices.ContainsFunc(f.all(), awaitsEviction) {
		return fmt.Errorf("the pod %s does not run, so a drain would not wait for its actors", n.holdName(mainSlot, worker))
	}
	return nil
}
