package spec

import (
	"fmt"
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
	case a.Outbound != nil && len(a.Outbound.Rules()) > MaxOutbound:
		return fmt.Errorf("%d outbound ranges and hosts are too many: use at most %d", len(a.Outbound.Rules()), MaxOutbound)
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
	// Rests says that the actor was suspended, and Rest why. It is so again if the restart fails.
	Rests bool `json:"rests,omitempty"`
	Rest  Rest `json:"rest,omitempty"`
}

// Long reports whether the command is too long for the index to hold it as JSON.
func (r Restart) Long() bool { return len(strings.Join(r.Args, " ")) > 16<<10 }
