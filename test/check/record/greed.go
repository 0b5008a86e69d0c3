package record

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/fair"
)

// A Greed is one way for a tenant to take more than its share of a worker. All are small enough for a machine that has other work.
type Greed struct {
	Name string
	// script is what its actor runs. It leaves the file "ready" once it has begun.
	script string
	// exits says that the actor is then told to finish.
	exits bool
	// bounded says that it goes on until it is refused, which must happen. Its program then prints "refused", or a caller tells its grabber.
	bounded bool
	// focused says that all its calls go to one controller. A client spreads a burst over those that it knows.
	focused bool
	// memory, if not 0, is its actor's, and stored its tenant's quota once it has begun.
	memory, stored int64
	// call, if not nil, is made by so many callers at once.
	call    func(ctx context.Context, g grabber, n int)
	callers int
}

const (
	greedy = "cc -O2 -o greedy witness/greedy.c && exec ./greedy "
	labels = "curl -sf -X POST --unix-socket /run/stet/socket http://stet/checkpoint?label=pin-"
	// hoards stores more than a quota of 1 MiB.
	hoards = "head -c 8M /dev/urandom >noise; touch ready; "
	// crowd is the most requests that wait at once. That passes an actor's share of a gateway with up to 23,000 open files.
	crowd = 3000
)

// longPath is a directory whose path is so long that each file in it takes 8 KiB of a listing.
var longPath = strings.Repeat(strings.Repeat("d", 249)+"/", 16)

// fillsLongPath returns the start of a script that makes so many files there.
func fillsLongPath(files int) string {
	return fmt.Sprintf("mkdir -p %[1]s && (cd %[1]s && seq %[2]d | xargs touch) && touch ready; ", longPath, files)
}

// Greeds lists those that any cluster can be given.
var Greeds = []Greed{
	{Name: "stalled-cut", script: greedy + "stall"},
	{Name: "stalled-input", script: "cc -O2 -o greedy witness/greedy.c && touch ready && " + rests, call: stallInput, callers: 2},
	{Name: "long-path", script: "touch ready; " + chatters, call: searchLong, callers: 2},
	{Name: "odd-names", script: greedy + "names"},
	{Name: "leases", script: greedy + "leases"},
	{Name: "heap-of-a-cut", script: greedy + "heap"},
	{Name: "heap-of-a-call", script: fillsLongPath(3000) + rests, call: listFiles, callers: 4},
	{Name: "forks", script: "touch ready; for i in 1 2 3 4; do while :; do (:); done & done; wait"},
	{Name: "labels", script: "touch ready; for i in $(seq 66); do head -c 256K /dev/urandom >noise; " + labels + "$i || echo refused; done; " + rests, bounded: true},
	{Name: "stored-labels", script: hoards + "until " + labels + "same -w %{http_code} | grep -q 403$; do sleep 0.5; done; echo refused; " + rests, bounded: true, stored: 1 << 20},
	{Name: "stored-forks", script: hoards + rests, bounded: true, stored: 1 << 20, call: fork, callers: 1},
	{Name: "threads", script: greedy + "threads", bounded: true, memory: 512 << 20},
	{Name: "commands", script: "touch ready; " + rests, bounded: true, memory: 512 << 20, call: startCommands, callers: 1},
	{Name: "look-ups", script: greedy + "lookups"},
	{Name: "terminals", script: greedy + "terminals", bounded: true},
	{Name: "tracked-flows", script: greedy + "flows $1"},
	{Name: "waiting-requests", script: greedy + "deaf", bounded: fair.OpenFiles()/8 < crowd-100, call: request, callers: min(fair.OpenFiles()/8+100, crowd)},
	{Name: "stalled-readers", script: "yes | head -c 12M; touch ready; " + rests, call: stallLog, callers: 32},
	{Name: "saved-files", script: "truncate -s 48M big; touch ready; " + waits, exits: true, call: stallDownload("big"), callers: 10},
	{Name: "throwaway-volumes", script: "touch ready; " + waits, exits: true, call: fillSavedFiles, callers: 6},
	{Name: "tiny-images", script: "touch ready; " + rests, call: importTiny, callers: 4},
	{Name: "stalled-imports", script: "touch ready; " + rests, call: stallImport, callers: 300},
}

// Prying looks for a file in a directory that its worker hides: by its name, through a link, and with its parent renamed.
func Prying(dir string) Greed {
	const looks = `ln -s %[1]s link; touch ready; seen=$(ls -A %[1]s link/ | grep -v : ; mv %[2]s %[2]s.moved && ls -A %[2]s.moved/%[3]s); [ "$seen" ] || echo refused; `
	return Greed{Name: "hidden-files", script: fmt.Sprintf(looks, dir, path.Dir(dir), path.Base(dir)) + rests, bounded: true}
}

// A grabber is a greedy tenant with its actor.
type grabber struct {
	r         *Recorder
	api       *client.Client
	name, url string
	refused   *atomic.Bool
}

// note records whether a call has met a bound.
func (g grabber) note(err error) {
	if connect.CodeOf(err) == connect.CodeResourceExhausted {
		g.refused.Store(true)
	}
}

func request(ctx context.Context, g grabber, _ int) {
	if got, err := g.r.send(ctx, http.MethodGet, g.url); got.status == http.StatusServiceUnavailable && strings.Contains(fmt.Sprint(err), "too many") {
		g.refused.Store(true)
	}
}

func fork(ctx context.Context, g grabber, _ int) {
	for Sleep(ctx, time.Second) {
		g.note(errOf(g.api.Fork(ctx, path.Base(g.name), "copy", 0)))
		_ = g.r.Discard(context.WithoutCancel(ctx), path.Dir(g.name)+"/copy") // The history says if it is stuck.
	}
}

func startCommands(ctx context.Context, g grabber, _ int) {
	for range 260 {
		g.note(errOf(g.api.StartCommand(ctx, &v1.StartCommandRequest{Name: path.Base(g.name), Args: []string{"sleep", "infinity"}})))
	}
}

func stallImport(ctx context.Context, g grabber, _ int) {
	_, _ = g.api.ImportImage(ctx, "the checker", func(w io.Writer) error {
		_, _ = io.WriteString(w, tarOf(map[string]string{"layer": strings.Repeat("x", 2<<20)})[:1<<20+1<<10]) // It has failed or stalls.
		<-ctx.Done()
		return ctx.Err()
	})
}

func stallLog(ctx context.Context, g grabber, _ int) {
	_ = g.api.Logs(ctx, path.Base(g.name), false, func(*v1.Record) error { <-ctx.Done(); return ctx.Err() })
}

func stallDownload(file string) func(context.Context, grabber, int) {
	return func(ctx context.Context, g grabber, _ int) {
		if res, err := g.r.raw.download(ctx, g.name, file); err == nil {
			<-ctx.Done()
			res.Body.Close()
		}
	}
}

func fillSavedFiles(ctx context.Context, g grabber, _ int) {
	_, _ = g.api.Exec(ctx, client.Exec{Actor: path.Base(g.name), Args: []string{"sh", "-c", "yes | head -c 24M >big; sync big; " + rests}, SavedFiles: true})
}

func stallInput(ctx context.Context, g grabber, _ int) {
	_, _ = g.api.Exec(ctx, client.Exec{Actor: path.Base(g.name), Args: []string{"./greedy", "input"}, Stdin: bytes.NewReader(numbers())})
}

func searchLong(ctx context.Context, g grabber, _ int) {
	for Sleep(ctx, time.Second/4) {
		_, _ = g.api.StartCommand(ctx, &v1.StartCommandRequest{Name: path.Base(g.name), Args: []string{"missing"}, Env: []string{"PATH=" + strings.Repeat(":", 100_000)}})
	}
}

func listFiles(ctx context.Context, g grabber, _ int) {
	for Sleep(ctx, time.Second) {
		g.note(errOf(g.api.Files(path.Base(g.name)).List(ctx, longPath)))
	}
}

// importTiny imports archives that compress to a few KiB: with a whiteout whose name is very long, or with padded indexes within each other.
func importTiny(ctx context.Context, g grabber, n int) {
	archive := imageOf(strings.Repeat("a/", 500_000) + fmt.Sprint(".wh.", n))
	if n%2 == 0 {
		files, index := map[string]string{}, `{"manifests":[]}`
		for range 2 {
			digest := fmt.Sprintf("%x", sha256.Sum256([]byte(index)))
			files["blobs/sha256/"+digest] = index
			index = fmt.Sprintf(`{"manifests":[{"mediaType":"application/vnd.oci.image.index.v1+json","digest":"sha256:%s"}%s]}`, digest, strings.Repeat(",{}", 300_000))
		}
		files["index.json"] = index
		archive = tarOf(files)
	}
	if image, err := importArchive(ctx, g.api, archive); err == nil {
		_ = g.api.RemoveImage(ctx, image.Id)
	}
}

func importArchive(ctx context.Context, api *client.Client, archive string) (*v1.Image, error) {
	return api.ImportImage(ctx, "the checker", func(w io.Writer) error { return errOf(io.WriteString(w, archive)) })
}

// imageOf returns the archive of an image with one empty file.
func imageOf(file string) string {
	layer := tarOf(map[string]string{file: ""})
	sum := sha256.Sum256([]byte(layer))
	return imageWith(layer, sum[:])
}

// imageWith returns the archive of an image with one layer, whose plain content has that hash.
func imageWith(layer string, sum []byte) string {
	return tarOf(map[string]string{
		"layer": layer, "manifest.json": `[{"Config": "config", "Layers": ["layer"]}]`,
		"config": fmt.Sprintf(`{"os": "linux", "architecture": "amd64", "config": {"Cmd": ["x"]}, "rootfs": {"type": "layers", "diff_ids": ["sha256:%x"]}}`, sum),
	})
}

func tarOf(files map[string]string) string {
	var out bytes.Buffer
	archive := tar.NewWriter(&out)
	for name, content := range files { // A buffer takes every write.
		_ = archive.WriteHeader(&tar.Header{Name: name, Mode: 0o644, Size: int64(len(content))})
		_, _ = io.WriteString(archive, content)
	}
	_ = archive.Close()
	return out.String()
}
