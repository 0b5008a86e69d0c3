package heads

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/base/version"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// Retention limits.
const (
	// KeepFor is how long an unnamed generation is kept after a later one is cut.
	KeepFor = time.Minute
	// MaxRecent bounds the unnamed generations kept, and MaxNamed the named ones.
	MaxRecent, MaxNamed = 256, 64
)

// An Owner is the lease of the node that may commit. The zero value is nobody.
type Owner struct {
	Node  string `json:"node,omitempty"`
	Lease string `json:"lease,omitempty"`
}

// A State says whether an actor should run. Only an Active head can have an owner.
type State string

// The states of a head.
const (
	Active    State = "active"
	Suspended State = "suspended"
	Exited    State = "exited"
	Removed   State = "removed"
)

// A Head is the one mutable record of an actor.
type Head struct {
	// Version is its [version.Head] stamp.
	Version int    `json:"version"`
	ID      string `json:"id"`
	// Token is unique to the write, which keeps a store's tags from repeating.
	Token      string `json:"token"`
	Epoch      uint64 `json:"epoch"`
	Generation uint64 `json:"generation"`
	// Grant is set only in a [Table.Claim], where it is a controller's leave. Like Token, it must come before Owner: see [Title].
	Grant    string     `json:"grant,omitempty"`
	Owner    Owner      `json:"owner"`
	State    State      `json:"state"`
	ExitCode int        `json:"exit_code,omitempty"`
	Spec     spec.Actor `json:"spec"`
	// Unsent says of an Exited head that the last bytes of connections which its program had closed may not have arrived.
	Unsent bool `json:"unsent,omitempty"`
	// Keys is zero unless the actor is encrypted. Private then has the secret part of Spec, which is stored without that.
	Keys    keyring.Wrapped `json:"keys,omitzero"`
	Private []byte          `json:"private,omitempty"`
	// Ring is what Keys holds, unless the head is [Head.Locked].
	Ring *keyring.Ring `json:"-"`
	// Due says that a Suspended head only waits for a worker: nobody has asked for it to rest.
	Due bool `json:"due,omitempty"`
	// Rest is why a Suspended head rests. An older release drops it, and goes by what [spec.Actor.AtRest] has changed.
	Rest spec.Rest `json:"rest,omitempty"`
	// SleptUntil is when a suspension last ended a sleep through which the actor's timers went on.
	SleptUntil time.Time `json:"slept_until,omitzero"`
	// LastOwner is whom a tombstone has taken the head from. It may not have heard yet.
	LastOwner Owner `json:"last_owner,omitzero"`
	// StopNote is set while a leader that cannot reach the owner wants it to stop.
	StopNote *StopNote `json:"recall,omitempty"`
	// Abandoned says that an owner has left it since the newest generation, and may have done more than that holds.
	Abandoned bool `json:"abandoned,omitempty"`
	// Unrun says that the owner will not let it be heard before a [Table.Accept] or a commit. An older release drops that, and so errs towards a loss.
	Unrun bool `json:"unrun,omitempty"`
	// RollbackID is that of the rollback which made the newest generation, if one did.
	RollbackID uint64 `json:"rollback_id,omitempty,string"`
	// Wishes are the last few rollbacks and restarts, oldest first.
	Wishes []Wish `json:"wishes,omitempty"`
	// Updates names the last few changes of Spec that users have made, oldest first. An older release drops them.
	Updates []string `json:"updates,omitempty"`
	// Commands are those of the kept generations that have another than Spec.
	Commands []Command `json:"commands,omitempty"`
	// Trial is set from a restart until its program is known to have started.
	Trial *Trial `json:"trial,omitempty"`
	// Losses are the last few times that it went back, oldest first.
	Losses []Loss `json:"losses,omitempty"`
	// Ran adds up for how long its instances had run at their last commits, each by its own monotonic clock.
	Ran time.Duration `json:"ran,omitempty"`
	// Meter is that of the last commit. No rollback takes it back, and a tombstone keeps it.
	Meter Meter `json:"meter,omitzero"`
	// Undo is set during a rollback, and for a while after it.
	Undo *Undo `json:"undo,omitempty"`
	// Left has the states that the last few rollbacks have left, oldest first.
	Left []Left `json:"left,omitempty"`
	// Recovery names the last recovery of the store, after which nothing that anyone remembers of its content holds.
	Recovery string `json:"recovery,omitempty"`
	// Used, if set, is a number beyond Generation that a lost commit may have had.
	Used uint64 `json:"used,omitempty"`
	// Needs is what the newest generation needs of a host's processor.
	Needs json.RawMessage `json:"needs,omitempty"`
	// Footprint is that of the newest generation.
	Footprint format.Footprint `json:"footprint,omitzero"`
	// Churn is a moving average of the bytes that its generations have changed, or 0 if that is not recorded.
	Churn uint64 `json:"churn,omitempty"`
	// Kept lists the generations that can be restored, oldest first. The last is Generation.
	Kept []Kept `json:"kept,omitempty"`
	// Parent is the actor whose objects this fork still shares.
	Parent string `json:"parent,omitempty"`
	// FirstName is that of a fork's oldest known ancestor, which its programs may still hold as their host's.
	// Its tenant is the last that the line has left, so it differs from the actor's exactly if the blocks have crossed tenants.
	FirstName string `json:"first_name,omitempty"`
	// Pins are the generations that forks of this actor still share.
	Pins []Pin `json:"pins,omitempty"`

	// aside is set by an edit after which the head stands as it did.
	aside bool
	// private is what Private holds, or zero if locked says why that is unknown.
	private privateSpec
	locked  error
}

// A Kept is one generation in a head.
type Kept struct {
	Generation uint64    `json:"generation"`
	Name       string    `json:"name,omitempty"`
	CutAt      time.Time `json:"cut_at"`
	// Lag is by how much the clock that gave CutAt was behind most of the cluster's.
	Lag time.Duration `json:"lag,omitempty"`
	// Age is how old the cut was when an undone restart committed it again.
	Age      time.Duration `json:"age,omitempty"`
	Manifest format.Ref    `json:"manifest"`
	// Cut is set only in the newest generation, and only if that is a running instance's cut. Version 6 drops it.
	Cut CutID `json:"cut,omitzero"`
	// Final marks what an actor left when it exited: its output, and nothing to run.
	Final bool `json:"final,omitempty"`
	// Afresh marks a restart: only the files and output count, and the actor's program is started on them.
	Afresh bool `json:"afresh,omitempty"`
	// First marks a generation from [Head.SetAside] that is still the source's of a fork or an import.
	First bool `json:"first,omitempty"`
	// Template marks a shared actor's generation in another tenant's copy. Its logs, events and ended commands are not the copy's.
	Template bool `json:"template,omitempty"`
}

// A CutID names one cut in the stream of an instance. The zero value is unknown, and so neither older nor newer than any.
type CutID struct {
	Epoch uint64 `json:"epoch"`
	// Sequence rises with each cut of the epoch, in steps of any size, also across restarts of the worker.
	Sequence uint64 `json:"sequence"`
}

// Instant returns the time of the cut by most clocks, which is what users are told.
func (k Kept) Instant() time.Time { return k.CutAt.Add(k.Lag) }

// agreed returns the time by which alone history is retired.
func (k Kept) agreed() time.Time { return k.Instant().Add(k.Age) }

// Latest returns the newest generation, or the zero Kept before the first commit.
func (h Head) Latest() Kept {
	if len(h.Kept) == 0 {
		return Kept{}
	}
	return h.Kept[len(h.Kept)-1]
}

// CutByOwner reports whether the present epoch has made the newest generation.
func (h Head) CutByOwner() bool {
	return h.Owned() && strings.HasPrefix(h.Latest().Manifest.Key, EpochPrefix(h.ID, h.Epoch))
}

// Borrowed reports whether the actor is a fork or an import whose only generation is still its source's, or is as if so.
func (h Head) Borrowed() bool {
	return h.FirstName != "" && len(h.Kept) == 1 && h.Ran == 0 || h.Latest().First
}

// restorable finds a kept generation that can run; 0 asks for the newest.
func (h Head) restorable(generation uint64) (Kept, error) {
	if generation == 0 {
		generation = h.Generation
	}
	i := slices.IndexFunc(h.Kept, func(k Kept) bool { return k.Generation == generation && !k.Final })
	if i < 0 {
		return Kept{}, fmt.Errorf("generation %d: %w: choose one from the actor's history", generation, ErrNotFound)
	}
	return h.Kept[i], nil
}

// hand gives the actor to another owner under a new epoch, or leaves it waiting for one.
func (h *Head) hand(to Owner) {
	h.Due, h.Unrun, h.StopNote, h.Rest = false, false, nil, spec.Asleep
	if h.Owner, h.State = to, Active; h.Owned() {
		h.Epoch++
	}
}

// Owned reports whether anyone may commit.
func (h Head) Owned() bool { return h.Owner != Owner{} }

// NextGeneration returns the number of the next generation.
func (h Head) NextGeneration() uint64 { return max(h.Generation, h.Used) + 1 }

// Push adds k as the next generation. A name moves to it from an older one.
func (h *Head) Push(k Kept) {
	h.Generation, h.Used = h.NextGeneration(), 0
	h.Abandoned, h.Unrun, h.RollbackID, h.Trial = false, false, 0, nil
	k.Generation = h.Generation
	for i := range h.Kept {
		h.Kept[i].Cut = CutID{}
		if h.Kept[i].Name == k.Name {
			h.Kept[i].Name = ""
		}
	}
	h.Kept = append(h.Kept, k)
}

// Retire drops the generations that retention no longer covers, except those in hold.
func (h *Head) Retire(hold []uint64) {
	now := h.Latest().agreed()
	h.retire(hold, now, func(next Kept) bool { return now.Sub(next.agreed()) >= KeepFor })
}

// RetireBefore is Retire for a caller who does not know the time, but has seen that generation get old enough.
func (h *Head) RetireBefore(generation uint64, hold []uint64) {
	h.retire(hold, time.Time{}, func(next Kept) bool { return next.Generation <= generation })
}

// retire asks old about the successor of each generation.
func (h *Head) retire(hold []uint64, now time.Time, old func(next Kept) bool) {
	var kept []Kept
	for i, k := range h.Kept {
		later := h.Kept[i+1:]
		recent := len(later) == 0 || len(later) < MaxRecent && !old(later[0])
		if recent || k.Name != "" || slices.Contains(hold, k.Generation) || h.Undo.keeps(k.Generation, now) || h.keepsLeft(k.Generation, now) {
			kept = append(kept, k)
		}
	}
	h.Kept = kept
}

// CheckName returns an error unless a new generation can take the name, which may be empty.
func (h Head) CheckName(name string) error {
	if name == "" {
		return nil
	}
	others := 0
	for _, k := range h.Kept {
		if k.Name != "" && k.Name != name {
			others++
		}
	}
	if others >= MaxNamed {
		return fmt.Errorf("the actor has %d named generations already: use one of their names again", MaxNamed)
	}
	return spec.ValidateName(name)
}

// A sealedHead is a head as stored.
type sealedHead struct {
	Sum  uint64          `json:"sum,string"`
	Head json.RawMessage `json:"head"`
}

func (h Head) encode() ([]byte, error) {
	if h.Encrypted() {
		privateSpec{}.into(&h)
	}
	body, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	// Marshalling a sealedHead would parse the body again.
	return fmt.Appendf(make([]byte, 0, len(body)+48), `{"sum":"%d","head":%s}`, xxh3.Hash(body), body), nil
}

func decodeHead(data []byte) (h Head, err error) {
	var sealed sealedHead
	if json.Unmarshal(data, &sealed) != nil || xxh3.Hash(sealed.Head) != sealed.Sum || json.Unmarshal(sealed.Head, &h) != nil {
		return Head{}, damageOf(data)
	}
	return h, version.Head.Check(h.Version)
}

// KeepsAny reports whether h keeps a generation from first to last.
func (h Head) KeepsAny(first, last uint64) bool {
	return slices.ContainsFunc(h.Kept, func(k Kept) bool { return first <= k.Generation && k.Generation <= last })
}

// shedAfter is how long a generation outlasts the next cut on a store that is short of room.
// That lets a caller who has just been given its number fork it.
const shedAfter = 3 * time.Second

// Shed drops the unnamed generations, other than those in hold, those of a rollback and the newest that can run.
// It reports whether it dropped any.
func (h *Head) Shed(now time.Time, hold []uint64) bool {
	var kept []Kept
	for i, k := range h.Kept {
		later := h.Kept[i+1:]
		if len(later) == 0 || later[0].Final || now.Sub(later[0].agreed()).Abs() < shedAfter || k.Name != "" ||
			slices.Contains(hold, k.Generation) || h.Undo.keeps(k.Generation, now) {
			kept = append(kept, k)
		}
	}
	dropped := len(kept) < len(h.Kept)
	h.Kept = kept
	return dropped
}

// EpochPrefix begins the keys of the packs that an epoch stores.
func EpochPrefix(id string, epoch uint64) string {
	return fmt.Sprint(format.DataPrefix(id), epoch, "-")
}

// InFlight reports whether a key is of the epoch that may still commit, or of one whose provisional cut may yet be adopted.
// Such a cut may read packs that no generation does, and version 6 stores its own under the next epoch's prefix.
func (h Head) InFlight(key string) bool {
	if last := h.LastHeard().Epoch; last > 0 && (strings.HasPrefix(key, EpochPrefix(h.ID, last)) || h.Unrun && strings.HasPrefix(key, ProvisionalPrefix(h.ID, last))) {
		return true
	}
	return h.Owned() && strings.HasPrefix(key, EpochPrefix(h.ID, h.Epoch))
}

// Manifests returns those of the kept generations and of the pins.
func (h Head) Manifests() (refs []format.Ref) {
	for _, k := range h.Kept {
		refs = append(refs, k.Manifest)
	}
	for _, p := range h.Pins {
		refs = append(refs, p.Manifest)
	}
	return refs
}

// HeldBy reports whether that owner may commit in that epoch.
func (h Head) HeldBy(owner Owner, epoch uint64) bool {
	return h.State == Active && h.Owner == owner && h.Epoch == epoch
}
