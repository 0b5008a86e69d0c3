// Package spec describes what a user asked to run, and holds its limits.
package spec

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Defaults and limits of an actor.
const (
	DefaultInterval = 5 * time.Second
	DefaultMemory   = 4 << 30
	DefaultDisk     = 16 << 30

	MinInterval = 10 * time.Millisecond
	MinIdle     = time.Second
	MinMemory   = 16 << 20
	MaxMemory   = 1 << 40
	MinDisk     = 64 << 20
	MaxDisk     = 1 << 40
	MaxPorts    = 64
	// MaxCommand bounds the bytes of the arguments and the environment together.
	MaxCommand = 128 << 10
	// MaxTasks bounds an actor's processes and threads together.
	MaxTasks = 4096
)

// Never is the Interval of an actor that is saved only on request.
const Never time.Duration = -1

// An Actor is everything that stays the same wherever an actor runs.
type Actor struct {
	Name  string   `json:"name"`
	Args  []string `json:"args"`
	Env   []string `json:"env,omitempty"`
	Ports []int    `json:"ports,omitempty"`
	// Interval is the age that its last checkpoint may reach, or Never.
	Interval time.Duration `json:"interval"`
	// Sooner says that the user has left the interval to Stet. Its cuts may then come sooner, and its commits later while its follower takes those cuts.
	Sooner bool  `json:"sooner,omitempty"`
	Memory int64 `json:"memory"`
	Disk   int64 `json:"disk"`
	// Image, if not empty, comes from [PinImage].
	Image string `json:"image,omitempty"`
	// IdleAfter, if not 0, is how long the actor may be idle before it is suspended until the next request.
	IdleAfter time.Duration `json:"idle_after,omitempty"`
	// WakeAt, if set, is when a timer needs it to run again after it last fell asleep.
	WakeAt time.Time `json:"wake_at,omitzero"`
	// Quiet is for how long it will have done nothing that shows at WakeAt.
	Quiet time.Duration `json:"quiet,omitempty"`
	// Punctual has the ends of the timers that it is woken for in time, counted from WakeAt.
	Punctual []time.Duration `json:"punctual,omitempty"`
	// DurableReplies holds what it sends through the gateway until the state behind that is committed.
	DurableReplies bool `json:"durable_replies,omitempty"`
	// DurableConnections does so for all that it sends, and has every connection outlive a failover.
	DurableConnections bool `json:"durable_connections,omitempty"`
	// CPUs, if not 0, bounds its processor time.
	CPUs float64 `json:"cpus,omitempty"`
	// Lifetime, if not 0, is how long it and each fork may live. Expires is when it is removed, or zero while [Actor.LifetimeStopped].
	Lifetime time.Duration     `json:"lifetime,omitempty"`
	Expires  time.Time         `json:"expires,omitzero"`
	Labels   map[string]string `json:"labels,omitempty"`
	// SuspendAtExpiry has it suspended at Expires instead, and kept so.
	SuspendAtExpiry bool `json:"suspend_at_expiry,omitempty"`
	// Outbound is nil if it may reach all that its worker allows.
	Outbound *Outbound `json:"outbound,omitempty"`
	// Inject has the text of its [Injection]s. With any, Authority is the certificate, in PEM, under which egress nodes answer for their hosts.
	Inject    []string `json:"inject,omitempty"`
	Authority string   `json:"authority,omitempty"`
	// Shared lets every tenant fork it.
	Shared bool `json:"shared,omitempty"`
	// Seeded says that an archive in the store fills /app at the first start.
	Seeded bool `json:"seeded,omitempty"`
	// URLSecret is the secret part of the actor's gateway URLs.
	URLSecret string `json:"url_secret,omitempty"`
	// RequestID is that of the call which made it, so that a repetition finds it although the index is lost.
	RequestID string `json:"request_id,omitempty"`
}

// WithDefaults returns a with each unset limit at its default.
func (a Actor) WithDefaults() Actor {
	if a.Interval == 0 {
		a.Interval = DefaultInterval
	}
	if a.Memory == 0 {
		a.Memory = DefaultMemory
	}
	if a.Disk == 0 {
		a.Disk = DefaultDisk
	}
	return a
}

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9_.-]{0,62}$`)

// ValidateName checks the name of an actor or of a generation.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("invalid name %.80q: use 1 to 63 letters, digits, '_', '.' or '-', starting with a letter or digit", name)
	}
	return nil
}

// ValidateLabel checks the name of a generation, which may be empty.
func ValidateLabel(label string) error {
	switch {
	case label == "":
		return nil
	case strings.Trim(label, "0123456789") == "":
		return fmt.Errorf("the label %.80s would read as a generation's number: put a letter in it", label)
	}
	return ValidateName(label)
}

// Validate returns an error that names the first field outside its limits.
func (a Actor) Validate() error {
	if err := ValidateName(a.Name); err != nil {
		return err
	}
	if err := ValidateCommand(a.Args, a.Env); err != nil {
		return err
	}
	switch {
	case a.Interval != Never && a.Interval < MinInterval:
		return fmt.Errorf("interval %v is too short: use at least %v", a.Interval, MinInterval)
	case a.IdleAfter != 0 && a.IdleAfter < MinIdle:
		return fmt.Errorf("idle time %v is too short: use at least %v", a.IdleAfter, MinIdle)
	case a.Memory < MinMemory || a.Memory > MaxMemory:
		return fmt.Errorf("memory of %d bytes is out of range: use 16MiB to 1TiB", a.Memory)
	case a.Disk < MinDisk || a.Disk > MaxDisk:
		return fmt.Errorf("disk of %d bytes is out of range: use 64MiB to 1TiB", a.Disk)
	case len(a.Ports) > MaxPorts:
		return fmt.Errorf("%d ports are too many: publish at most %d", len(a.Ports), MaxPorts)
	}
	for _, p := range a.Ports {
		if p < 1 || p > 65535 {
			return fmt.Errorf("invalid port %d: use 1 to 65535", p)
		}
	}
	return a.validateControls()
}

// ValidateCommand checks the arguments and environment of a program to run.
func ValidateCommand(args, env []string) error {
	if len(args) == 0 || args[0] == "" {
		return errors.New("no command: give one after --")
	}
	for _, e := range env {
		if strings.IndexByte(e, '=') < 1 {
			return fmt.Errorf("invalid environment entry %.80q: write NAME=VALUE", e)
		}
	}
	size := 0
	for _, s := range slices.Concat(args, env) {
		if strings.ContainsRune(s, 0) {
			return errors.New("an argument or environment entry holds a NUL byte: remove it")
		}
		size += len(s) + 1
	}
	if size > MaxCommand {
		return fmt.Errorf("the command and environment take %d bytes: use at most %d, and pass the rest in a file", size, MaxCommand)
	}
	return nil
}
