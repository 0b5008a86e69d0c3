package e2b

import (
	"context"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "github.com/stet-run/stet/api/e2b"
	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/timers"
)

// A watch compares listings. So it outlives moves and sees what a failover undoes, but misses a change that leaves no trace by its next look.

const (
	anyDepth = 4096
	// A stream rests for at least minRest between two looks, and for restFactor times as long as the last one took, up to maxRest.
	minRest, maxRest, restFactor = 200 * time.Millisecond, 5 * time.Second, 4
	// watchersDir holds, in the sandbox, the state of each watch that its client polls.
	watchersDir = "/var/lib/e2b-watchers/"
	maxState    = 16 << 20
)

// beginWatch takes a watch's first look.
func (b sandbox) beginWatch(ctx context.Context, m *pb.Watch) (w *pb.WatchState, err error) {
	if m.Path, err = b.absolute(ctx, m.Path); err != nil {
		return nil, err
	}
	w = &pb.WatchState{Watch: m}
	_, err = b.look(ctx, w)
	return w, err
}

// look returns the changes since the last one.
func (b sandbox) look(ctx context.Context, w *pb.WatchState) ([]*pb.Change, error) {
	depth := uint32(1)
	if w.Watch.GetRecursive() {
		depth = anyDepth
	}
	now, err := b.tree(ctx, w.Watch.GetPath(), depth)
	if err != nil {
		return nil, err
	}
	now = slices.DeleteFunc(now, func(f *v1.File) bool { return strings.HasPrefix(f.Path+"/", watchersDir) })
	changes := compare(w.Watch, w.Files, now)
	w.Files = now
	return changes, nil
}

// An identity tells a file that was renamed. An inode's number alone does not: a new file may get that of a removed one.
type identity struct {
	inode       uint64
	size, nanos int64
}

func identityOf(f *v1.File) identity {
	return identity{f.Inode, f.Size, f.Modified.AsTime().UnixNano()}
}

func byPath(files []*v1.File) map[string]*v1.File {
	m := make(map[string]*v1.File, len(files))
	for _, f := range files {
		m[f.Path] = f
	}
	return m
}

// compare returns first the names that are gone, and then the other changes in order.
func compare(w *pb.Watch, before, after []*v1.File) (changes []*pb.Change) {
	old, present, arrived := byPath(before), byPath(after), map[identity]bool{}
	add := func(f *v1.File, kind pb.Change_Type, happened bool) {
		if !happened {
			return
		}
		c := &pb.Change{Name: strings.TrimPrefix(strings.TrimPrefix(f.Path, w.GetPath()), "/"), Type: kind}
		if changes = append(changes, c); w.GetIncludeEntry() && present[f.Path] != nil {
			c.Entry = entryOf(f)
		}
	}
	for _, f := range after {
		if old[f.Path].GetInode() != f.Inode {
			arrived[identityOf(f)] = true
		}
	}
	for _, f := range before {
		add(f, pb.Change_EVENT_TYPE_RENAME, present[f.Path] == nil && arrived[identityOf(f)])
		add(f, pb.Change_EVENT_TYPE_REMOVE, present[f.Path] == nil && !arrived[identityOf(f)])
	}
	for _, f := range after {
		if was := old[f.Path]; was.GetType() != f.Type {
			add(f, pb.Change_EVENT_TYPE_CREATE, true)
			add(f, pb.Change_EVENT_TYPE_WRITE, f.Type == "file" && f.Size > 0)
		} else {
			add(f, pb.Change_EVENT_TYPE_WRITE, f.Type != "dir" && identityOf(was) != identityOf(f))
			add(f, pb.Change_EVENT_TYPE_CHMOD, was.Mode != f.Mode || was.Owner != f.Owner || was.Group != f.Group)
		}
	}
	return changes
}

func (b sandbox) watchDir(ctx context.Context, m *pb.Watch, send func(*pb.WatchEvent) error) error {
	w, err := b.beginWatch(ctx, m)
	if err != nil {
		return err
	}
	send, stop := keepAlive(ctx, send, &pb.WatchEvent{Keepalive: &pb.Empty{}})
	defer stop()
	if err := send(&pb.WatchEvent{Start: &pb.Empty{}}); err != nil {
		return err
	}
	for rest := minRest; timers.Sleep(ctx, rest) == nil; {
		began := time.Now()
		changes, err := b.look(ctx, w)
		if err != nil {
			return err
		}
		rest = min(max(minRest, restFactor*time.Since(began)), maxRest)
		for _, c := range changes {
			if err := send(&pb.WatchEvent{Filesystem: c}); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

var watcherPattern = regexp.MustCompile(`^[0-9a-z]{26}$`)

// onWatcher acts on the file that holds a watch's state.
func (b sandbox) onWatcher(m *pb.Watcher, act func(files client.Files, path string) error) error {
	if watcherPattern.MatchString(m.WatcherId) {
		if err := act(b.files(), watchersDir+m.WatcherId); !isNotFound(err) {
			return err
		}
	}
	return rpc.Errorf(connect.CodeNotFound, "no watcher has the id %.80q", m.WatcherId)
}

func (b sandbox) saveWatcher(ctx context.Context, m *pb.Watcher, w *pb.WatchState) error {
	data, err := proto.Marshal(w)
	if err != nil || len(data) >= maxState {
		return rpc.Errorf(connect.CodeResourceExhausted, "the directory has too many files: watch a smaller one")
	}
	return b.onWatcher(m, func(files client.Files, path string) error {
		sealed := strings.NewReader(b.seal(string(data)) + "\n" + string(data))
		return files.Write(ctx, path, sealed, sealed.Size())
	})
}

func (b sandbox) createWatcher(ctx context.Context, m *pb.Watch) (*pb.Watcher, error) {
	w, err := b.beginWatch(ctx, m)
	if err != nil {
		return nil, err
	}
	watcher := &pb.Watcher{WatcherId: newName("")}
	return watcher, b.saveWatcher(ctx, watcher, w)
}

func (b sandbox) pollWatcher(ctx context.Context, m *pb.Watcher) (*pb.Changes, error) {
	w := &pb.WatchState{}
	err := b.onWatcher(m, func(files client.Files, path string) error {
		state, err := files.Open(ctx, path)
		if err != nil {
			return err
		}
		defer state.Close()
		data, err := io.ReadAll(io.LimitReader(state, 2*maxState))
		if err != nil {
			return err
		}
		seal, rest, _ := strings.Cut(string(data), "\n")
		if !same(seal, b.seal(rest)) {
			return rpc.Errorf(connect.CodeDataLoss, "the watcher's state has been changed in the sandbox: watch again")
		}
		return proto.Unmarshal([]byte(rest), w)
	})
	if err != nil {
		return nil, err
	}
	changes, err := b.look(ctx, w)
	if len(changes) > 0 {
		err = b.saveWatcher(ctx, m, w)
	}
	return &pb.Changes{Events: changes}, err
}

// seal signs a watch's state, so that a sandbox cannot make up one that takes far more memory than bytes.
func (b sandbox) seal(state string) string { return pki.ControllersMAC(b.secret, "watch "+state) }

func (b sandbox) removeWatcher(ctx context.Context, m *pb.Watcher) (*pb.Empty, error) {
	return &pb.Empty{}, b.onWatcher(m, func(files client.Files, path string) error { return files.Remove(ctx, path) })
}
