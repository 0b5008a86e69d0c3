package spec

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"
)

// The limits of an actor's controls.
const (
	MinCPUs, MaxCPUs = 0.05, 1024
	MinLifetime      = time.Second
	MaxOutbound      = 64
	// MaxLabels bounds an actor's labels, and MaxLabelBytes their keys and values together.
	MaxLabels, MaxLabelBytes = 64, 4 << 10
)

// Outbound narrows what an actor may reach, within what its worker allows.
type Outbound struct {
	// Allow lists all the ranges that it may reach. With none it gets no answers from DNS either.
	Allow []netip.Prefix `json:"allow,omitempty"`
}

// ParseOutbound reads IPv4 addresses and ranges.
func ParseOutbound(ranges []string) (*Outbound, error) {
	o := &Outbound{}
	for _, r := range ranges {
		p, err := netip.ParsePrefix(r)
		if addr, addrErr := netip.ParseAddr(r); addrErr == nil {
			p, err = addr.Prefix(32)
		}
		if err != nil || !p.Addr().Is4() {
			return nil, fmt.Errorf("invalid outbound range %.80q: write an IPv4 address, or a range such as 203.0.113.0/24", r)
		}
		o.Allow = append(o.Allow, p.Masked())
	}
	return o, nil
}

// Ranges is the inverse of [ParseOutbound].
func (o Outbound) Ranges() []string {
	ranges := []string{}
	for _, p := range o.Allow {
		ranges = append(ranges, p.String())
	}
	return ranges
}

var labelPattern = regexp.MustCompile(`^[^=[:cntrl:]]+$`)

// HasLabels reports whether the actor has each of the labels, with that value.
func (a Actor) HasLabels(labels map[string]string) bool {
	for key, want := range labels {
		if value, ok := a.Labels[key]; !ok || value != want {
			return false
		}
	}
	return true
}

func (a Actor) validateControls() error {
	switch {
	case a.CPUs != 0 && (a.CPUs < MinCPUs || a.CPUs > MaxCPUs) || a.CPUs != a.CPUs:
		return fmt.Errorf("%v processors are out of range: use %v to %v", a.CPUs, MinCPUs, MaxCPUs)
	case a.Lifetime != 0 && a.Lifetime < MinLifetime:
		return fmt.Errorf("lifetime %v is too short: use at least %v", a.Lifetime, MinLifetime)
	case a.Outbound != nil && len(a.Outbound.Allow) > MaxOutbound:
		return fmt.Errorf("%d outbound ranges are too many: use at most %d", len(a.Outbound.Allow), MaxOutbound)
	}
	size := 0
	for key, value := range a.Labels {
		if !labelPattern.MatchString(key) || !utf8.ValidString(key+value) {
			return fmt.Errorf("invalid label %.80q: use UTF-8 text, and a key without '=' or control characters", key)
		}
		size += len(key) + len(value)
	}
	if len(a.Labels) > MaxLabels || size > MaxLabelBytes {
		return fmt.Errorf("%d labels of %d bytes are too many: use at most %d, of %d bytes in all", len(a.Labels), size, MaxLabels, MaxLabelBytes)
	}
	return nil
}

// MemoryFor returns the least limit for an actor that holds so many bytes, with room for their page tables and for its code.
func MemoryFor(held int64) int64 { return held + held/16 + 8<<20 }

// MergeEnv joins environments. A later entry takes the place of an earlier one with its name.
func MergeEnv(lists ...[]string) (env []string) {
	position := map[string]int{}
	for _, entry := range slices.Concat(lists...) {
		name, _, _ := strings.Cut(entry, "=")
		if i, set := position[name]; set {
			env[i] = entry
		} else {
			position[name], env = len(env), append(env, entry)
		}
	}
	return env
}

// A Restart is the wish that an actor's program start afresh on its files.
type Restart struct {
	// Args are the actor's from then on.
	Args []string `json:"args"`
	// Undo takes back a restart whose program could not be run. ExitCode is then the one that the actor had, if any.
	Undo     bool `json:"undo,omitempty"`
	ExitCode int  `json:"exit_code,omitempty"`
}
