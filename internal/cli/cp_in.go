package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"al.essio.dev/pkg/shellescape"
	rpc "connectrpc.com/connect"

	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/archive"
	"github.com/stet-run/stet/internal/host/fileop/names"
)

func (a *app) copyIn(ctx context.Context, c *client.Client, from, to location) error {
	if _, err := os.Lstat(from.path); err != nil {
		return err
	}
	code, err := c.Exec(ctx, client.Exec{Actor: to.actor, User: "0:0", Args: []string{"test", "-d", to.path}})
	if err != nil {
		return err
	}
	_, name := from.split()
	dir := to.path
	if code != 0 {
		if info, err := os.Stat(from.path); err == nil && !info.IsDir() && to.wantsDirectory() != nil {
			return to.wantsDirectory()
		}
		dir, name = to.split()
	}
	var entries []archive.Entry
	if err := archive.Walk(from.path, name, a.skipped, func(e archive.Entry) error { entries = append(entries, e); return nil }); err != nil {
		return err
	}
	var kinds bytes.Buffer
	if err := runCopy(ctx, c, client.Exec{Actor: to.actor, Dir: dir, Args: []string{"sh"}, Stdin: surveyScript(entries), Stdout: &kinds}); err != nil {
		return err
	}
	plan, err := planDelivery(entries, kinds.Bytes())
	if err != nil || len(plan.entries) == 0 {
		return err
	}
	deliver := archive.Delivery
	if plan.owner, err = userOf(ctx, c, to.actor); err != nil {
		return err
	} else if plan.owner != (archive.Owner{}) {
		deliver = archive.OwnedDelivery
	}
	record := "./" + plan.scripts()
	return a.send(ctx, c, plan, client.Exec{Actor: to.actor, Dir: dir, Args: deliver(record), Env: []string{names.CopyEnv(record)}, Durable: true})
}

// send runs a delivery. The end of ctx calls that off only until its commit is on the way: the renames would go on without
// their caller, and overwrite what that writes next.
func (a *app) send(ctx context.Context, c *client.Client, plan *delivery, e client.Exec) error {
	sending, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	var callOff sync.Once // An interrupt or the commit takes it.
	stop := context.AfterFunc(ctx, func() {
		callOff.Do(func() { cancel(context.Cause(ctx)) })
		if sending.Err() == nil {
			a.Warn("all has been sent, so the copy is being finished; after another interrupt it goes on by itself")
		}
	})
	defer stop()
	mayCommit := func() error {
		callOff.Do(func() {})
		return context.Cause(sending)
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(plan.write(io.MultiWriter(w, a.meter()), mayCommit)) }()
	e.Stdin = r
	return runCopy(sending, c, e)
}

// userOf returns as whom an actor's commands run. That is root if none can run as its image's user, as a copy may be meant to mend that.
func userOf(ctx context.Context, c *client.Client, actor string) (owner archive.Owner, _ error) {
	const script = `while read -r field id _; do case $field in Uid: | Gid:) printf '%s ' "$id";; esac; done </proc/self/status`
	var ids head
	code, err := c.Exec(ctx, client.Exec{Actor: actor, Dir: "/", Args: []string{"sh", "-c", script}, Stdout: &ids})
	if err == nil && code == 0 {
		_, err = fmt.Sscan(string(ids), &owner.UID, &owner.GID)
	} else if rpc.CodeOf(err) == rpc.CodeInvalidArgument {
		err = nil
	}
	return owner, err
}

// surveyScript prints a letter for what is in the place of each entry.
func surveyScript(entries []archive.Entry) io.Reader {
	script := bytes.NewBufferString(`k() {
	if [ -L "$1" ]; then printf l; elif [ ! -e "$1" ]; then printf n; elif [ -d "$1" ]; then printf d; elif [ -f "$1" ]; then printf f; else printf o; fi
}
`)
	for _, e := range entries {
		fmt.Fprintln(script, "k", operand(e.Name))
	}
	return script
}

var kindOfLetter = map[byte]fs.FileMode{'l': fs.ModeSymlink, 'd': fs.ModeDir, 'f': 0, 'o': fs.ModeIrregular}

func operand(name string) string { return shellescape.Quote("./" + name) }

// A delivery brings a tree into an actor. What goes into a directory that exists is unpacked into a stage inside
// that, and renamed once all has arrived. So a copy that breaks off changes nothing, nor does any change a directory's mode.
// Once it renames, no hangup stops it. The worker renames the rest after a restart or a kill, and before a later command if its caller has gone.
type delivery struct {
	stage string
	owner archive.Owner
	// entries have their staged names.
	entries []archive.Entry
	// moves has, for each directory that exists, the staged names of what goes into it.
	moves map[string][]string
}

// planDelivery takes the letters of surveyScript.
func planDelivery(entries []archive.Entry, letters []byte) (*delivery, error) {
	if len(letters) != len(entries) {
		return nil, fmt.Errorf("the actor's sh has told of %d files, not %d", len(letters), len(entries))
	}
	d := &delivery{stage: archive.TemporaryName(), moves: map[string][]string{}}
	staged := map[string]string{} // The new directories.
	for i, e := range entries {
		dir, base := path.Dir(e.Name), path.Base(e.Name)
		name := path.Join(staged[dir], base)
		if staged[dir] == "" {
			if old, exists := kindOfLetter[letters[i]]; exists {
				if err := archive.CheckKinds(e.Name, old, e.Info.Mode().Type()); err != nil {
					return nil, err
				} else if old.IsDir() {
					continue
				}
			}
			name = path.Join(dir, d.stage, base)
			d.moves[dir] = append(d.moves[dir], name)
		}
		if e.Info.IsDir() {
			staged[e.Name] = name
		}
		e.Name = name
		d.entries = append(d.entries, e)
	}
	return d, nil
}

// scripts returns the directory for the two scripts, which is also the record of the copy. It lies beside a stage, as other places may be read-only.
func (d *delivery) scripts() string { return path.Dir(d.entries[0].Name) + "-scripts" }

// restFunction moves what is left in a stage, after an mv or its shell has been killed. The worker may be moving the same files.
const restFunction = `rest() {
	for f in "$1"/* "$1"/.[!.]* "$1"/..?*; do
		if [ -e "$f" ] || [ -L "$f" ]; then mv -f "$f" "$2" || { [ ! -e "$f" ] && [ ! -L "$f" ]; } || return; fi
	done
}
`

// write asks mayCommit before the script that renames.
func (d *delivery) write(w io.Writer, mayCommit func() error) error {
	const namesInACall = 100
	stages, undo, commit := new(strings.Builder), new(strings.Builder), new(strings.Builder)
	begun := operand(path.Join(d.scripts(), names.CopyBegun))
	fmt.Fprintln(undo, restFunction+"trap '' HUP INT TERM PIPE; [ -e", begun, "] || rest() { :; }")
	fmt.Fprintln(commit, "read -r _") // It awaits the end of the input, from which on the worker looks after a copy that has no caller.
	fmt.Fprintln(commit, restFunction+"trap '' HUP INT TERM PIPE; : >"+begun, "|| exit")
	for _, dir := range slices.Sorted(maps.Keys(d.moves)) {
		fmt.Fprint(stages, "./", path.Join(dir, d.stage), "\x00")
		stage := operand(path.Join(dir, d.stage))
		rest := fmt.Sprint("rest ", stage, " ", operand(dir+"/"))
		fmt.Fprintln(undo, rest+"; rm -rf", stage)
		for names := range slices.Chunk(d.moves[dir], namesInACall) {
			commit.WriteString("mv -f")
			for _, name := range names {
				commit.WriteString(" " + operand(name))
			}
			fmt.Fprintln(commit, "", operand(dir+"/"), "2>/dev/null ||", rest, "|| exit")
		}
	}
	p := archive.NewPacker(w)
	p.Owner = d.owner
	// In braces, no line runs unless the script is whole.
	addScript := func(name string, lines fmt.Stringer) error {
		return p.AddText(d.scripts()+name, fmt.Sprint("{\n", lines, "}\n"))
	}
	if err := p.AddText(path.Join(d.scripts(), names.CopyStages), stages.String()); err != nil {
		return err
	}
	if err := addScript("/undo", undo); err != nil {
		return err
	}
	for _, e := range d.entries {
		if err := p.Add(e); err != nil {
			return err
		}
	}
	if err := mayCommit(); err != nil {
		return err
	}
	if err := addScript("/commit", commit); err != nil {
		return err
	}
	return p.Close()
}
