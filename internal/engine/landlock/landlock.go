// Package landlock saves and restores the Landlock domains of an actor's threads, and its rulesets.
// No call shows either, so they are read from the kernel's memory.
package landlock

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/script"
	"github.com/stet-run/stet/internal/engine/tracee"
	"github.com/stet-run/stet/internal/engine/tracee/amd64"
	"github.com/stet-run/stet/internal/engine/tracee/inject"
	"github.com/stet-run/stet/internal/host/sandbox"
)

// A Domain names one of a cut. Zero is none.
type Domain int

// State is the saved form of a [Survey].
type State struct {
	// Layers[i] is the newest of the domain i+1, and comes after its parent.
	Layers []Layer `cbor:",omitempty"`
	// Threads has the domain of each thread that has one.
	Threads map[pidns.ActorPID]Domain `cbor:",omitempty"`
}

// A Layer is what one call has added to a domain.
type Layer struct {
	Parent Domain `cbor:",omitempty"`
	Ruleset
}

// Rights are bits as Landlock's calls take them.
type Rights struct{ Files, Network, Scopes uint64 }

// A Ruleset denies what it handles, apart from what its rules allow.
type Ruleset struct {
	Handled Rights
	Rules   []Rule `cbor:",omitempty"`
}

// A Rule is for a file, if that is set, or else for a port.
type Rule struct {
	File    *mounts.Inode `cbor:",omitempty"`
	Port    uint16        `cbor:",omitempty"`
	Allowed uint64
}

const portRule = 2 // LANDLOCK_RULE_NET_PORT

// Of returns a thread's domain. s may be nil.
func (s *State) Of(tid pidns.ActorPID) Domain {
	if s == nil {
		return 0
	}
	return s.Threads[tid]
}

// Common returns the innermost domain that a and b both lie in.
func (s *State) Common(a, b Domain) Domain {
	for a != b {
		a, b = min(a, b), s.Layers[max(a, b)-1].Parent
	}
	return a
}

// HasScope reports whether a domain judges signals or sockets by who set them up.
func (s *State) HasScope(d Domain) bool {
	return d != 0 && (s.Layers[d-1].Handled.Scopes != 0 || s.JudgesSockets(d) || s.HasScope(s.Layers[d-1].Parent))
}

// JudgesSockets reports whether a domain treats the Unix sockets that were made outside it otherwise than its own.
func (s *State) JudgesSockets(d Domain) bool {
	const resolveUnix = 1 << 16
	for ; d != 0; d = s.Layers[d-1].Parent {
		if h := s.Layers[d-1].Handled; h.Files&resolveUnix != 0 || h.Scopes&unix.LANDLOCK_SCOPE_ABSTRACT_UNIX_SOCKET != 0 {
			return true
		}
	}
	return false
}

// Create has init make the ruleset, and returns its descriptor there. It leaves out the rules for files that this host lacks.
func (r *Ruleset) Create(sb *sandbox.Sandbox, init *tracee.Process) (int, error) {
	attr := amd64.Words(r.Handled.Files, r.Handled.Network, r.Handled.Scopes)
	fd, err := init.Call(unix.SYS_LANDLOCK_CREATE_RULESET, attr, len(attr), 0)
	for rule := range slices.Values(r.Rules) {
		if err == nil {
			err = rule.add(sb, init, fd)
		}
	}
	if err != nil {
		return -1, fmt.Errorf("make a Landlock ruleset: %w", err)
	}
	return int(fd), nil
}

func (r Rule) add(sb *sandbox.Sandbox, init *tracee.Process, ruleset uint64) error {
	if r.File == nil {
		return init.Run(inject.NewCall(unix.SYS_LANDLOCK_ADD_RULE, ruleset, portRule, amd64.Words(r.Allowed, uint64(r.Port)), 0))
	}
	fd, err := r.File.Open(sb, init)
	if sandbox.Absent(err) || errors.Is(err, unix.ESTALE) { // The second is a socket's file that had lost its first name.
		return nil
	} else if err != nil {
		return err
	}
	attr := binary.NativeEndian.AppendUint32(amd64.Words(r.Allowed), uint32(fd))
	_, err = init.Call(unix.SYS_LANDLOCK_ADD_RULE, ruleset, unix.LANDLOCK_RULE_PATH_BENEATH, attr, 0)
	if r.File.Path != "" && errors.Is(err, unix.EINVAL) { // It has rights for a directory, and this host has another file there.
		err = nil
	}
	return errors.Join(err, script.Close(init, []int{fd}))
}

// Restrict adds the ruleset to the domain of a thread that has every capability in its user namespace.
func (r *Ruleset) Restrict(sb *sandbox.Sandbox, init *tracee.Process, t *tracee.Thread) error {
	fd, err := r.Create(sb, init)
	if err != nil {
		return err
	}
	given, err := script.Pass(init, t.Table(), []int{fd})
	if err != nil {
		return err
	}
	return t.Run(inject.NewCall(unix.SYS_LANDLOCK_RESTRICT_SELF, given[0], 0), inject.NewCall(unix.SYS_CLOSE, given[0]))
}
