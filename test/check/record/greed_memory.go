package record

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

const (
	// ControllerMemory and GatewayMemory are what those nodes must count on for MemoryGreeds to meet their bounds.
	ControllerMemory, GatewayMemory = 4 << 30, 256 << 20
	// Such a controller gives a tenant tenantCalls, and of those heavyCalls that hold over 256 KiB.
	tenantCalls, heavyCalls = 16384, 512
)

// MemoryGreeds go on until a bound on a node's memory or on a controller's calls refuses them. None takes over a few GB.
var MemoryGreeds = []Greed{
	{Name: "huge-listings", script: fillsLongPath(12000) + rests, bounded: true, call: listFiles, callers: 4},
	{Name: "names-of-an-image", script: "touch ready; " + rests, bounded: true, call: importNames, callers: 1},
	{Name: "heavy-calls", script: "touch ready; " + rests, bounded: true, focused: true, call: stallWrite, callers: heavyCalls + 100},
	{Name: "open-calls", script: "touch ready; " + rests, bounded: true, focused: true, call: followLog, callers: tenantCalls + 100},
	{Name: "unread-bytes", script: greedy + "floods", bounded: true, memory: 512 << 20, call: stallReply, callers: 600},
}

// noteSaying records whether a call has met the bound whose refusal has that text.
func (g grabber) noteSaying(text string, err error) {
	if err != nil && strings.Contains(err.Error(), text) {
		g.refused.Store(true)
	}
}

// importNames imports a few MiB that unpack to 270 MiB of names.
func importNames(ctx context.Context, g grabber, _ int) {
	var layer strings.Builder
	packed, sum := gzip.NewWriter(&layer), sha256.New()
	names, dir := tar.NewWriter(io.MultiWriter(packed, sum)), strings.Repeat(strings.Repeat("a", 249)+"/", 16)
	for n := range 70_000 { // All three take every write.
		_ = names.WriteHeader(&tar.Header{Name: fmt.Sprint(dir, ".wh.", n)})
	}
	_, _ = names.Close(), packed.Close()
	g.noteSaying("MiB of names", errOf(importArchive(ctx, g.api, imageWith(layer.String(), sum.Sum(nil)))))
}

// stallWrite sends input to a command that reads none.
func stallWrite(ctx context.Context, g grabber, _ int) {
	name, input := path.Base(g.name), make([]byte, 300<<10)
	_, err := g.api.StartCommand(ctx, &v1.StartCommandRequest{Name: name, Id: "deaf", Args: []string{"sleep", "infinity"}, Stdin: true})
	for err == nil {
		_, err = g.api.WriteCommand(ctx, &v1.WriteCommandRequest{Name: name, Id: "deaf", Stdin: input})
	}
	g.noteSaying("too many uploads", err)
}

func followLog(ctx context.Context, g grabber, _ int) {
	g.noteSaying("too many calls", g.api.Logs(ctx, path.Base(g.name), true, func(*v1.Record) error { return nil }))
}

// stallReply reads nothing of a reply's body. It is the actor that sees the reset.
func stallReply(ctx context.Context, g grabber, _ int) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url, nil)
	if err != nil {
		return
	}
	if res, err := g.r.web.Do(req); err == nil {
		<-ctx.Done()
		res.Body.Close()
	}
}
