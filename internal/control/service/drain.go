package service

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/peer"
	"github.com/stet-run/stet/internal/control/placement"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
)

const (
	defaultDrainTimeout = 15 * time.Minute
	// A forced drain gives each actor lastChance for one more save, and the workers evictTime to end the rest.
	lastChance, evictTime = 5 * time.Second, 30 * time.Second
	// maxWaiting bounds the actors that one message of progress explains.
	maxWaiting = 100
	// maxListed bounds each list in an error.
	maxListed = 10
)

// A drain is one attempt at a call that empties workers.
type drain struct {
	*request.Attempt
	term    *leader.Term
	clients *peer.Clients
	finder  lossFinder
	nodes   []string
	stream  *connect.ServerStream[v1.DrainResponse]
	sent    *v1.DrainResponse
	// residents has, by worker and actor, the first epoch in which the call has seen that actor there.
	// It is kept with the call's mark, as a later leader cannot tell who has left.
	residents map[string]map[string]uint64
	// lost has the same for the actors that were no longer there when the call arrived.
	lost map[string]map[string]uint64
	// blind says that it began while some actors had no record, as their heads could not be read.
	blind bool
	// remaining holds the names of the actors that have not left, and why.
	remaining   map[string]string
	connections drainedConnections
}

// Drain implements the API.
func (svc drainService) Drain(ctx context.Context, req *connect.Request[v1.DrainRequest], stream *connect.ServerStream[v1.DrainResponse]) error {
	timeout := defaultDrainTimeout
	if req.Msg.Timeout != nil {
		timeout = req.Msg.Timeout.AsDuration()
	}
	if timeout < 0 {
		return rpc.Errorf(connect.CodeInvalidArgument, "the timeout is negative: give a time such as 15m")
	}
	try, end, err := svc.term.Requests.Begin(ctx, caller.Tenant(ctx), req.Msg)
	if err != nil {
		return err
	}
	d := &drain{Attempt: try, term: svc.term, clients: svc.clients, finder: svc.losses, nodes: slices.Compact(slices.Sorted(slices.Values(req.Msg.Nodes))), stream: stream, residents: map[string]map[string]uint64{}}
	deadline := request.StartOf(ctx).Latest.Add(timeout)
	if req.Msg.Expected && try.Earlier == nil {
		err = svc.cordonExpected(ctx, d.nodes)
	}
	if err == nil {
		err = svc.begin(ctx, d, req.Msg.Next, deadline)
	}
	end()
	if err != nil {
		return err
	}
	d.term.Update(d.beginConnections)
	empty, err := d.await(ctx, deadline)
	d.connections.due = true
	if err == nil && !empty && req.Msg.Force {
		empty, err = d.force(ctx)
	}
	if err == nil && !empty {
		empty, err = d.resetConnections(ctx)
	}
	if err != nil {
		return err
	}
	return d.conclude(ctx, empty, deadline)
}

// cordonPart is the part of a drain whose mark says that it has cordoned its workers. No worker has that name.
const cordonPart = "/cordon"

// begin cordons the workers, and only then looks for what they had lost, which can take long. The call's own mark says that both are done.
func (svc drainService) begin(ctx context.Context, d *drain, next []string, deadline time.Time) error {
	if err := d.dateStart(ctx); err != nil {
		return err
	}
	cordoning := d.Attempt
	if d.Earlier == nil {
		d.term.Read(func(leader.State) { cordoning = d.PartLocked(cordonPart) })
	}
	err := svc.cordon(ctx, cordoning, d.nodes, next, true, func(tx leader.Tx) {
		d.passOver(tx, request.StartOf(ctx).Earliest, d.enlist(tx))
	})
	if err != nil || d.Earlier != nil {
		return err
	}
	return d.findLost(ctx, deadline)
}

// enlist notes the actors that are on the workers now, and returns them.
func (d *drain) enlist(tx leader.Tx) (all []placement.View) {
	for _, node := range d.nodes {
		part := d.PartLocked(node)
		known := d.residents[node]
		if known == nil {
			known = map[string]uint64{}
			if part.Earlier != nil {
				maps.Copy(known, part.Earlier.Residents)
			}
			d.residents[node] = known
		}
		changed := false
		enlist := func(id string, epoch uint64) {
			if _, ok := known[id]; !ok {
				known[id], changed = epoch, true
			}
		}
		for id, epoch := range d.lost[node] {
			if known[id] > epoch { // It has come back since.
				delete(known, id)
			}
			enlist(id, epoch)
		}
		for _, v := range tx.Residents(node) {
			enlist(v.ID, v.Epoch)
			all = append(all, v)
		}
		if changed {
			part.ReplaceMarkLocked(ledger.Mark{Residents: maps.Clone(known)})
		}
	}
	return all
}

// await reports progress until the workers are empty, or until the deadline.
func (d *drain) await(ctx context.Context, deadline time.Time) (empty bool, err error) {
	for since := time.Now(); ; {
		// However short the time, an empty worker gets to say that it knows of its cordon.
		late := time.Now().After(deadline) && !telling(d.term, d.nodes, since)
		progress := &v1.DrainResponse{Waiting: map[string]string{}}
		d.term.Update(func(tx leader.Tx) { empty, err = d.survey(tx, progress, late || d.connections.due) })
		if err == nil {
			err = d.send(progress)
		}
		if err != nil || empty || late || d.connections.due && progress.Remaining == 0 && progress.Forwarded > 0 {
			return empty, err
		}
		// A survey holds the lock for a time in proportion to the actors.
		if err := timers.Sleep(ctx, again+time.Duration(progress.Remaining)*100*time.Microsecond); err != nil {
			return false, err
		}
	}
}

// survey waits for the cuts that the workers keep as followers only until the deadline, if their owners have them too.
func (d *drain) survey(tx leader.Tx, progress *v1.DrainResponse, late bool) (empty bool, err error) {
	empty = true
	for _, name := range d.nodes {
		v, _ := tx.Worker(name)
		if !v.Cordoned {
			return false, rpc.Errorf(connect.CodeAborted, "the drain of %s was ended by an uncordon", name)
		}
		d.surveyConnections(v, progress)
		progress.Remaining += uint32(v.Remaining)
		progress.Reason, empty = cmp.Or(progress.Reason, v.Reason), empty && (v.Empty || late && v.Vacated)
	}
	d.remaining = map[string]string{}
	for _, v := range d.enlist(tx) {
		d.remaining[v.Spec.Name] = cmp.Or(v.Reason, "it is "+string(v.State))
		if v.Reason != "" && len(progress.Waiting) < maxWaiting {
			progress.Waiting[v.Spec.Name] = v.Reason
		}
	}
	return empty, nil
}

func (d *drain) send(progress *v1.DrainResponse) error {
	if d.sent != nil && proto.Equal(d.sent, progress) {
		return nil
	}
	d.sent = progress
	return d.stream.Send(progress)
}

// force stops the actors that remain, saved if that is quick.
func (d *drain) force(ctx context.Context) (empty bool, err error) {
	evict := func(how placement.Kind) {
		d.term.Update(func(tx leader.Tx) {
			for _, node := range d.nodes {
				tx.Evict(node, how)
			}
		})
	}
	defer evict("")
	evict(placement.ForceStop)
	if empty, err = d.await(ctx, time.Now().Add(lastChance)); empty || err != nil {
		return empty, err
	}
	evict(placement.Kill)
	return d.await(ctx, time.Now().Add(evictTime))
}

// conclude sends the last message, and fails if work was lost or actors remain.
func (d *drain) conclude(ctx context.Context, empty bool, deadline time.Time) error {
	last := proto.CloneOf(d.sent)
	var unseen error
	if d.blind {
		unseen = d.findLostUnread(ctx)
	}
	if soon := time.Now().Add(lastChance); empty && deadline.Before(soon) { // A forced drain has only just ended the last instances.
		deadline = soon
	}
	lost, unread := d.losses(ctx, empty, deadline)
	d.term.Update(d.surveyLeft)
	last.Lost, last.Ended = lost, d.connections.describe()
	if err := cmp.Or(d.term.Sync(ctx), d.send(last)); err != nil {
		return err
	}
	var problems []string
	for _, name := range slices.Sorted(maps.Keys(lost)) {
		problems = append(problems, lost[name])
	}
	nodes, losses := abridge(d.nodes, ", "), abridge(problems, "; ")
	if len(lost) > 0 && cmp.Or(unread, unseen) != nil {
		losses += "; and the heads of some other actors cannot be read"
	}
	switch {
	case !empty:
		var remaining []string
		for _, name := range slices.Sorted(maps.Keys(d.remaining)) {
			remaining = append(remaining, fmt.Sprintf("%s has not left (%s)", name, d.remaining[name]))
		}
		both := strings.Trim(losses+"; "+abridge(remaining, "; "), "; ")
		return rpc.Errorf(connect.CodeDeadlineExceeded, "the drain of %s ran out of time, and goes on; do not switch off: %s", nodes, cmp.Or(both, last.Reason))
	case len(lost) > 0:
		return rpc.Errorf(connect.CodeAborted, "%s may be switched off, but work was lost: %s", nodes, losses)
	case len(d.connections.early) > 0:
		return rpc.Errorf(connect.CodeAborted, "%s may be switched off, but connections were lost: %s", nodes, abridge(d.connections.early, "; "))
	case unseen != nil:
		return rpc.Errorf(connect.CodeAborted, "%s may be switched off, but work may have been lost: the heads of some actors cannot be read", nodes)
	}
	return unread
}

// abridge joins the first items, and counts the rest.
func abridge(items []string, separator string) string {
	if len(items) <= maxListed {
		return strings.Join(items, separator)
	}
	return fmt.Sprintf("%s%sand %d more", strings.Join(items[:maxListed], separator), separator, len(items)-maxListed)
}
