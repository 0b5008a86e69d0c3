package e2b

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	pb "github.com/stet-run/stet/api/e2b"
	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/host/fileop/names"
)

// maxLinks bounds the links of one listing that are followed, since each takes two calls.
const maxLinks = 64

// files acts as root: in this protocol a file call's user only gives the home, and owns what is made.
func (b sandbox) files() client.Files { return b.filesOf(root) }

func (b sandbox) filesOf(user string) client.Files {
	f := b.stet.Files(b.actor.Name)
	f.User = user
	return f
}

func isDenied(err error) bool {
	return connect.CodeOf(err) == connect.CodeFailedPrecondition && (strings.HasSuffix(err.Error(), "permission denied") || strings.HasSuffix(err.Error(), "not permitted"))
}

// These scripts give a user what that user has no right to make: the missing directories of a path, or a file. Their second argument is from [printfFormat].
const (
	takePath = `p=$(printf "$2."); p=${p%.}; `
	// As for a command, a user may name its group, and a number without an account has root's.
	takeOwner = `u=${1%%:*}; case $u in *[!0-9]*) g=$(id -g -- "$u");; *) g=$(id -g -- "$u" 2>/dev/null || echo 0);; esac; ` +
		`case $1 in *:*) g=${1#*:};; esac; o=$u:$g; `
	giveDirs = takePath + takeOwner + `make() { [ -d "$1/" ] || { make "${1%/*}" && mkdir -p "$1" && chown -- "$o" "$1"; }; }; make "$p"`
	giveFile = takePath + takeOwner + `chown -- "$o" "$p"`
)

// printfFormat returns what makes printf write the bytes that a file call's path stands for. No argument of a command can hold them all.
func printfFormat(path string) string {
	var format strings.Builder
	for _, b := range []byte(names.Unescape(path)) {
		fmt.Fprintf(&format, `\%03o`, b)
	}
	return format.String()
}

// script runs one as root, and returns once its work is saved.
func (b sandbox) script(ctx context.Context, text string, args ...string) error {
	const maxOutput = 64 << 10
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	output := 0
	result, err := b.stet.RunCommand(ctx, &v1.StartCommandRequest{
		Name: b.actor.Name, Args: append([]string{"/bin/sh", "-ec", text, "sh"}, args...),
		Env: []string{"PATH=/usr/sbin:/usr/bin:/sbin:/bin"}, Dir: "/", User: root, Durable: true,
	}, func(e *v1.CommandEvent) {
		if output += len(e.GetStdout()) + len(e.GetStderr()); output > maxOutput { // The sandbox's shell may be any program.
			cancel(rpc.Errorf(connect.CodeFailedPrecondition, "the sandbox's /bin/sh writes too much"))
		}
	})
	if err == nil && result.ExitCode != 0 {
		err = rpc.Errorf(connect.CodeFailedPrecondition, "in the sandbox: %.200q", result.Stderr)
	}
	return err
}

// absolute resolves a path that may start in the user's home, or in the template's directory.
func (b sandbox) absolute(ctx context.Context, p string) (string, error) {
	if !utf8.ValidString(p) || strings.ContainsRune(p, 0) {
		return "", invalid("invalid path %.80q: use UTF-8 without NUL", p)
	} else if path.IsAbs(p) {
		return path.Clean(p), nil
	} else if p == "~" || strings.HasPrefix(p, "~/") {
		p = p[1:]
	} else if dir := b.label(dirLabel); dir != "" {
		return path.Join(dir, p), nil
	}
	home, err := b.home(ctx)
	return path.Join(home, p), err
}

// home returns that of the user's account.
func (b sandbox) home(ctx context.Context) (string, error) {
	if b.user == defaultUser {
		return cmp.Or(b.label(homeLabel), defaultHome), nil
	}
	if *b.foundHome == "" {
		home, err := b.filesOf(b.user).Stat(ctx, "~")
		if err != nil {
			return "", err
		}
		*b.foundHome = home.Path
	}
	return *b.foundHome, nil
}

var entryTypes = map[string]pb.Entry_Type{"dir": pb.Entry_FILE_TYPE_DIRECTORY, "link": pb.Entry_FILE_TYPE_SYMLINK}

func entryOf(f *v1.File) *pb.Entry {
	mode := fs.FileMode(f.Mode).Perm()
	return &pb.Entry{
		Name: f.Name, Type: cmp.Or(entryTypes[f.Type], pb.Entry_FILE_TYPE_FILE), Path: f.Path, Size: f.Size, Mode: uint32(mode),
		Permissions: (mode | map[string]fs.FileMode{"dir": fs.ModeDir, "link": fs.ModeSymlink}[f.Type]).String(),
		Owner:       f.Owner, Group: f.Group, ModifiedTime: f.Modified, Metadata: f.Metadata, IsSymlink: f.Type == "link", SymlinkTarget: f.Target,
	}
}

// followLink gives a link its target and the type of that, as far as they can be found.
func (b sandbox) followLink(ctx context.Context, e *pb.Entry) {
	if e.SymlinkTarget == "" {
		link, _ := b.files().Stat(ctx, e.Path)
		e.SymlinkTarget = link.GetTarget()
	}
	if target, err := b.files().Stat(ctx, e.SymlinkTarget); err == nil {
		e.Type = entryOf(target).Type
	}
}

func (b sandbox) stat(ctx context.Context, m *pb.Path) (*pb.EntryReply, error) {
	p, err := b.absolute(ctx, m.Path)
	if err != nil {
		return nil, err
	}
	f, err := b.files().Stat(ctx, p)
	if err != nil {
		return nil, err
	}
	e := entryOf(f)
	if e.IsSymlink {
		b.followLink(ctx, e)
	}
	return &pb.EntryReply{Entry: e}, nil
}

func (b sandbox) tree(ctx context.Context, dir string, depth uint32) ([]*v1.File, error) {
	dir, err := b.absolute(ctx, dir)
	if err != nil {
		return nil, err
	}
	found, err := b.files().ListTree(ctx, dir, depth)
	if err != nil && strings.HasSuffix(err.Error(), "not a directory") {
		err = invalid("%s", rpc.Message(err))
	}
	return found, err
}

func (b sandbox) listDir(ctx context.Context, m *pb.Path) (*pb.Entries, error) {
	found, err := b.tree(ctx, m.Path, m.Depth)
	list, links := &pb.Entries{}, 0
	var following errgroup.Group
	following.SetLimit(8)
	for _, f := range found {
		e := entryOf(f)
		if list.Entries = append(list.Entries, e); e.IsSymlink && links < maxLinks {
			links++
			following.Go(func() error { b.followLink(ctx, e); return nil })
		}
	}
	return list, cmp.Or(following.Wait(), err)
}

func (b sandbox) makeDirs(ctx context.Context, dir string) error {
	err := b.filesOf(b.user).MakeDir(ctx, dir)
	if isDenied(err) {
		return b.script(ctx, giveDirs, b.user, printfFormat(dir))
	}
	return err
}

func (b sandbox) makeDir(ctx context.Context, m *pb.Path) (*pb.EntryReply, error) {
	if old, err := b.stat(ctx, m); old.GetEntry().GetType() == pb.Entry_FILE_TYPE_DIRECTORY {
		return nil, rpc.Errorf(connect.CodeAlreadyExists, "%.200q exists already", m.Path)
	} else if !isNotFound(err) {
		return nil, cmp.Or(err, invalid("%.200q exists, and is not a directory", m.Path))
	}
	p, err := b.absolute(ctx, m.Path)
	if err == nil {
		err = b.makeDirs(ctx, p)
	}
	if err != nil {
		return nil, err
	}
	return b.stat(ctx, m)
}

func (b sandbox) move(ctx context.Context, m *pb.Move) (*pb.EntryReply, error) {
	if m.Source == "" || m.Destination == "" {
		return nil, errNoPath
	}
	from, fromErr := b.absolute(ctx, m.Source)
	to, toErr := b.absolute(ctx, m.Destination)
	err := cmp.Or(fromErr, toErr)
	if err == nil {
		_, err = b.files().Stat(ctx, from)
	}
	if err == nil {
		err = b.makeDirs(ctx, path.Dir(to))
	}
	if err == nil {
		err = b.files().Rename(ctx, from, to)
	}
	if err != nil {
		return nil, err
	}
	return b.stat(ctx, &pb.Path{Path: to})
}

var errNoPath = invalid("no path: give one")

func (b sandbox) remove(ctx context.Context, m *pb.Path) (*pb.Empty, error) {
	if m.Path == "" { // That would be the user's whole home.
		return nil, errNoPath
	}
	p, err := b.absolute(ctx, m.Path)
	if err == nil {
		err = b.explain(ctx, b.files().Remove(ctx, p))
	}
	if isNotFound(err) {
		err = nil
	}
	return &pb.Empty{}, err
}
