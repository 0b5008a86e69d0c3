package record

import (
	"archive/tar"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/check/history"
)

const (
	witnessPort = 8080
	// A client gives up on a request or a read after requestTimeout, and on any other call after callTimeout.
	requestTimeout, callTimeout = 2 * time.Second, 10 * time.Second
)

//go:embed witness/witness.c
var witness embed.FS

// A temper is the size and pace of a witness.
type temper struct {
	pages, pagesPerTurn, turnMs int
	interval                    time.Duration
}

var (
	idle    = temper{64, 1, 200, 5 * time.Second}
	typical = temper{256, 1, 25, 2 * time.Second}
	hot     = temper{2048, 2, 5, 500 * time.Millisecond}
	// mix is dealt out to the actors in turn.
	mix = []temper{hot, typical, idle, typical, idle, idle, typical, idle, idle, idle, typical, idle}
)

// An actor is the clients of one witness.
type actor struct {
	*history.Actor
	r             *Recorder
	name, id, url string
	temper        temper
	// said is the last word of inspect, and listed the entries in Commits. Both are guarded by r.mu.
	said   string
	listed map[history.Commit]bool
}

func (r *Recorder) launch(ctx context.Context, load Load, outside net.PacketConn) error {
	for i := range load.Actors {
		a := &actor{
			Actor: &history.Actor{Instances: map[uint64]history.Instance{}},
			r:     r, name: fmt.Sprintf("%s-%d", r.prefix, i), temper: mix[i%len(mix)], listed: map[history.Commit]bool{},
		}
		r.actors, r.h.Actors[a.name] = append(r.actors, a), a.Actor
	}
	return r.each(ctx, func(ctx context.Context, a *actor) error {
		t := a.temper
		args := []string{
			"sh", "-c", `cc -O2 -pthread -o run witness/witness.c && exec ./run "$@"`, "sh",
			a.name, fmt.Sprint(t.pages), fmt.Sprint(t.pagesPerTurn), fmt.Sprint(t.turnMs),
		}
		if outside != nil {
			host, port, _ := net.SplitHostPort(outside.LocalAddr().String())
			args = append(args, host, port)
		}
		spec := &v1.Spec{
			Name: a.name, Args: args, Ports: []uint32{witnessPort},
			Interval: durationpb.New(t.interval), MemoryBytes: 256 << 20, DiskBytes: 256 << 20,
		}
		made, err := r.api.Run(ctx, spec, load.Node, func(w io.Writer) error {
			archive := tar.NewWriter(w)
			return errors.Join(archive.AddFS(witness), archive.Close())
		})
		if a.id, a.url = made.GetId(), made.GetUrls()[witnessPort]; err == nil && a.url == "" {
			return errors.New("it has no URL: start a gateway")
		}
		return err
	})
}

// node returns where the actor last answered from. Precondition: r.mu is held.
func (a *actor) node() string {
	if len(a.Replies) == 0 {
		return ""
	}
	return a.Instances[a.Replies[len(a.Replies)-1].Epoch].Node
}

func (r *Recorder) actor(n int) *actor { return r.actors[n%len(r.actors)] }

// Actors counts the actors.
func (r *Recorder) Actors() int { return len(r.actors) }

// Node returns where the nth actor, counting in a circle, last answered from.
func (r *Recorder) Node(n int) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.actor(n).node()
}

// write sends one request through the gateway.
func (a *actor) write(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := a.r.Now()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, a.url, nil)
	if err != nil {
		return
	}
	res, err := a.r.web.Do(req)
	if err != nil {
		return
	}
	defer res.Body.Close()
	data, err := io.ReadAll(res.Body)
	if res.StatusCode == http.StatusNotFound {
		a.r.note(start, func(s history.Span) { a.Denials = append(a.Denials, s) })
	}
	if err != nil || res.StatusCode != http.StatusOK {
		return
	}
	var body struct {
		history.Reply
		Lineage []history.Instance
	}
	if err := json.Unmarshal(data, &body); err != nil {
		body.Bad = "its reply is garbled: " + err.Error()
	}
	a.r.note(start, func(s history.Span) {
		body.Span = s
		a.Replies = append(a.Replies, body.Reply)
		for _, in := range body.Lineage {
			if _, known := a.Instances[in.Epoch]; !known {
				a.Instances[in.Epoch] = in
			}
		}
	})
}

// save asks for a checkpoint, and reads the head as soon as it is acknowledged.
func (a *actor) save(ctx context.Context) {
	if a.checkpoint(ctx) {
		a.readHead(ctx)
	}
}

func (a *actor) checkpoint(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := a.r.Now()
	generation, err := a.r.api.Checkpoint(ctx, a.name, "")
	if err == nil {
		a.r.note(start, func(s history.Span) { a.Acks = append(a.Acks, history.Ack{Span: s, Generation: generation}) })
	}
	return err == nil
}

// Checkpoint returns the moment that a checkpoint of the nth actor is acknowledged or fails.
func (r *Recorder) Checkpoint(ctx context.Context, n int) { r.actor(n).checkpoint(ctx) }

func (r *Recorder) inspect(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start, seen := r.Now(), map[string]*v1.Actor{}
	for v, err := range r.api.List(ctx) {
		if err == nil {
			seen[v.Name] = v
		}
	}
	r.note(start, func(s history.Span) {
		for _, a := range r.actors {
			if v := seen[a.name]; v != nil {
				a.said = strings.TrimSpace(fmt.Sprintf("%s on %q in epoch %d %s %s", v.State, v.Node, v.Epoch, v.Reason, v.LastError))
				a.Views = append(a.Views, history.View{
					Span: s, State: v.State, Epoch: v.Epoch, Generation: v.Generation, RestoredFrom: v.RestoredFrom,
					Live: v.Usage != nil, Pause: v.Usage.GetLastPause().AsDuration(),
				})
			}
		}
	})
}
