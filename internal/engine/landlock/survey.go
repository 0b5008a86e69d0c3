package landlock

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/stet-run/stet/internal/base/pidns"
	"github.com/stet-run/stet/internal/engine/kernel"
	"github.com/stet-run/stet/internal/engine/mounts"
	"github.com/stet-run/stet/internal/engine/nest"
	"github.com/stet-run/stet/internal/engine/obstacle"
	"github.com/stet-run/stet/internal/engine/tracee"
)

// OfOpenFiles are the rights that a file keeps or lacks from when it was opened.
const OfOpenFiles = unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_IOCTL_DEV

// A Survey collects the domains and rulesets of one cut. Goroutines may share it. A nil Survey has none.
type Survey struct {
	layout
	mounts *mounts.Table
	state  State
	known  map[uint64]Domain // By their nodes in the kernel's hierarchy.

	mu       sync.Mutex
	rulesets bool
}

// NewSurvey finds the domains of a stopped tree. It returns nil on a host where actors cannot use Landlock.
func NewSurvey(g *tracee.Group, namespaces *nest.Survey, table *mounts.Table) (*Survey, error) {
	l, unavailable := loadLayout()
	if unavailable != nil {
		return nil, nil //nolint:nilerr // Then there is none.
	}
	var r kernel.Reader
	s := &Survey{layout: l, mounts: table, known: map[uint64]Domain{}, state: State{Threads: map[pidns.ActorPID]Domain{}}}
	for _, p := range g.Procs[1:] {
		for _, t := range p.Threads {
			if !t.Status.NoNewPrivs && namespaces.SetOf(p.NSPid) == nil { // It takes either that or a capability.
				continue
			}
			task := t.Address()
			if task == 0 {
				task = r.FindTask(t.Tid)
			}
			if domain := l.domainOf(&r, task); domain != 0 {
				var err error
				if s.state.Threads[t.NSTid], err = s.addDomain(&r, r.Struct(domainStruct(), domain)); err != nil {
					return nil, err
				}
			}
		}
	}
	if r.Err != nil { // A thread has been killed, most likely.
		return nil, fmt.Errorf("read Landlock domains: %w: %w", r.Err, obstacle.Busy)
	}
	return s, nil
}

// addDomain adds the layers that are not yet known.
func (s *Survey) addDomain(r *kernel.Reader, domain kernel.Struct) (Domain, error) {
	var fresh []uint64
	node := domain.Number("hierarchy")
	for ; node != 0 && s.known[node] == 0; node = r.Field("landlock_hierarchy", node, "parent") {
		fresh = append(fresh, node)
	}
	id := s.known[node]
	if len(fresh) == 0 {
		return id, nil
	}
	layers := readLayers(r, domain, int(domain.Number("num_layers")))
	for i, node := range slices.Backward(fresh[:min(len(fresh), len(layers))]) {
		ruleset, err := s.name(layers[len(layers)-1-i])
		if err != nil {
			return 0, err
		}
		s.state.Layers = append(s.state.Layers, Layer{id, *ruleset})
		id = Domain(len(s.state.Layers))
		s.known[node] = id
	}
	return id, nil
}

func (s *Survey) name(raw rawRuleset) (*Ruleset, error) {
	ruleset := &Ruleset{Handled: raw.handled}
	for _, r := range raw.rules {
		rule := Rule{Port: r.port, Allowed: r.allowed}
		if r.inode != 0 {
			var err error
			if rule.File, err = s.mounts.NameInode(r.inode); err != nil {
				return nil, err
			} else if rule.File == nil {
				continue
			}
		}
		ruleset.Rules = append(ruleset.Rules, rule)
	}
	return ruleset, nil
}

// Ruleset reads the one behind the caller's descriptor.
func (s *Survey) Ruleset(fd int) (*Ruleset, error) {
	if s == nil {
		return nil, tracee.Unsupported("a Landlock ruleset")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rulesets = true
	var r kernel.Reader
	ruleset, err := s.name(readLayers(&r, r.Struct("landlock_ruleset", r.Field("file", r.File(fd), "private_data")), 0)[0])
	return ruleset, cmp.Or(r.Err, err)
}

// Denied returns those of [OfOpenFiles] that the file at that address in the kernel lacks, as long as any thread has a domain.
func (s *Survey) Denied(file uint64) uint64 {
	if s == nil || len(s.state.Layers) == 0 {
		return 0
	}
	return s.deniedTo(new(kernel.Reader), file) // After an error that is all.
}

// ScopesOwner reports whether a domain may limit the signals that the file at that address in the kernel sends to its owner.
func (s *Survey) ScopesOwner(file uint64) bool {
	var r kernel.Reader
	blob := r.Container("landlock_file_security", "allowed_access", r.Field("file", file, "f_security")+s.allowed)
	return r.Field("landlock_file_security", blob, "fown_subject.domain|fown_domain") != 0 || r.Err != nil
}

// MadeWithin reports whether a thread has a domain, and the file at that address in the kernel was made in it or in a descendant.
func (s *Survey) MadeWithin(file uint64, tid pidns.ActorPID) bool {
	own := s.state.Threads[tid]
	if own == 0 {
		return false
	}
	var r kernel.Reader
	domain := r.Pointer(r.Field("cred", r.Field("file", file, "f_cred"), "security") + s.domain)
	if domain == 0 {
		return false
	}
	node := r.Field(domainStruct(), domain, "hierarchy")
	for node != 0 && s.known[node] != own {
		node = r.Field("landlock_hierarchy", node, "parent")
	}
	return node != 0
}

// State returns nil if there is neither a domain nor a ruleset.
func (s *Survey) State() *State {
	if s == nil || len(s.state.Layers) == 0 && !s.rulesets {
		return nil
	}
	return &s.state
}

// ForbidsMounts reports whether a thread that does not run has a domain which does.
func ForbidsMounts(tid pidns.HostPID) bool {
	l, unavailable := loadLayout()
	if unavailable != nil {
		return false
	}
	var r kernel.Reader
	address := l.domainOf(&r, r.FindTask(tid))
	if address == 0 {
		return r.Err != nil
	}
	domain := r.Struct(domainStruct(), address)
	return slices.ContainsFunc(readLayers(&r, domain, int(domain.Number("num_layers"))), func(l rawRuleset) bool { return l.handled.Files != 0 }) || r.Err != nil
}

// ForbidsTracing reports whether a debugger has a domain that a thread's does not descend from.
func ForbidsTracing(debugger, thread pidns.HostPID) bool {
	l, unavailable := loadLayout()
	if unavailable != nil {
		return false
	}
	var r kernel.Reader
	nodeOf := func(tid pidns.HostPID) uint64 {
		if domain := l.domainOf(&r, r.FindTask(tid)); domain != 0 {
			return r.Field(domainStruct(), domain, "hierarchy")
		}
		return 0
	}
	own, node := nodeOf(debugger), nodeOf(thread)
	for node != own && node != 0 {
		node = r.Field("landlock_hierarchy", node, "parent")
	}
	return node != own && r.Err == nil // The caller's next step tells of a thread that has gone.
}
