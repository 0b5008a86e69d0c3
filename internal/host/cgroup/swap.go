package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// A group's limit covers its memory and its swap together. All that it holds then fits in memory, so that reading its
// pages back, as a cut does, can cost no process, and a host without swap can restore it. See journal/swap.md.
//
// Version 1 has a limit on that sum. Version 2 has only one on each part, so there pages go to swap only after
// [Group.AllowSwap], and [Group.EnforceLimit] keeps the group from filling the room that they leave.

const (
	legacyLimit, legacySumLimit = "memory.limit_in_bytes", "memory.memsw.limit_in_bytes"
	// statLag is by how much the kernel's statistics may be out, and processorLag what each processor may add to that by its batches.
	statLag, processorLag = 8 << 20, 256 << 10
	// mostSwappiness has the kernel take anonymous pages rather than those of files.
	mostSwappiness = 200
)

// setLegacyLimits keeps the limit on memory at or below that on the sum, as the kernel demands. A failure leaves both as they were.
func (p Paths) setLegacyLimits(bytes int64) error {
	value := strconv.FormatInt(bytes, 10)
	sum, err := readNumber(p.Memory, legacySumLimit)
	if errors.Is(err, fs.ErrNotExist) { // The kernel has no swap.
		return write(p.Memory, legacyLimit, value)
	} else if err != nil {
		return err
	} else if bytes >= sum {
		return errors.Join(write(p.Memory, legacySumLimit, value), write(p.Memory, legacyLimit, value))
	}
	before, err := readNumber(p.Memory, legacyLimit)
	if err == nil {
		err = write(p.Memory, legacyLimit, value)
	}
	if err != nil {
		return err
	}
	err = write(p.Memory, legacySumLimit, value)
	if err == nil || sum != before { // An earlier release has let this group outgrow its limit into swap.
		return nil
	}
	return errors.Join(err, write(p.Memory, legacyLimit, strconv.FormatInt(before, 10)))
}

// limitSwap is for version 2. It takes no page back from swap.
func (g *Group) limitSwap(bytes int64) error {
	memory := g.Limits().Memory
	if g.paths.Memory != g.paths.Unified || memory == 0 || memory == Unbounded {
		return nil
	}
	err := write(g.paths.Memory, "memory.swap.max", strconv.FormatInt(bytes, 10))
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // The kernel has no swap.
		return fmt.Errorf("limit swap: %w", err)
	}
	return nil
}

// settleSwap opens or closes the swap. It passes over a group that an earlier release has let outgrow its limit, and that would die without more.
func (g *Group) settleSwap() error {
	if _, unlimited := readNumber(g.paths.Memory, "memory.swap.max"); unlimited != nil && g.CheckFit() != nil {
		return nil //nolint:nilerr // Each cut reports that.
	} else if g.Swaps() {
		return g.limitSwap(2 * g.Limits().Memory) // That holds any extension.
	}
	return g.limitSwap(0)
}

// AllowSwap says whether the group's pages may go to swap, by [Group.Reclaim] or in a shortage of the host's.
// Those that are there stay, and count towards the limit.
func (g *Group) AllowSwap(on bool) error {
	if g.swaps.Swap(on) == on {
		return nil
	}
	err := g.settleSwap()
	if err != nil { // So the next call tries again.
		g.swaps.Store(!on)
	}
	return err
}

// Swaps reports what AllowSwap was last told.
func (g *Group) Swaps() bool { return g.swaps.Load() }

// Reclaim has the kernel take about so many bytes from the group, of the pages that it has used least of late. It may take fewer.
func (g *Group) Reclaim(bytes int64) error {
	if g.paths.Memory == g.paths.Unified {
		err := write(g.paths.Memory, "memory.reclaim", fmt.Sprint(bytes, " swappiness=", mostSwappiness))
		if errors.Is(err, unix.EAGAIN) {
			return nil
		}
		return err
	}
	// Version 1 reclaims until a lower limit can be met, and only then sets it. At that limit pages go to swap, so it kills nothing.
	usage, err := readNumber(g.paths.Memory, "memory.usage_in_bytes")
	if err != nil || usage < bytes+statLag || g.Limits().Memory == 0 {
		return err
	}
	err = write(g.paths.Memory, "memory.swappiness", strconv.Itoa(mostSwappiness))
	if lowering := write(g.paths.Memory, legacyLimit, strconv.FormatInt(usage-bytes, 10)); !errors.Is(lowering, unix.EBUSY) {
		err = errors.Join(err, lowering)
	}
	return errors.Join(err, g.adjust(0))
}

// swapped returns the bytes that the group has in swap alone, given its memory.stat.
func (g *Group) swapped(stat map[string]int64) int64 {
	if g.paths.Memory != g.paths.Unified {
		return stat["swap"]
	}
	slots, _ := readNumber(g.paths.Memory, "memory.swap.current") // A kernel without swap lacks the file.
	return max(0, slots-stat["swapcached"])
}

// overdraftLocked returns by how much a group with pages in swap would pass limit with them in memory, and what it cannot give up there now.
func (g *Group) overdraftLocked(limit int64) (excess, resident int64) {
	if g.limits.Memory == 0 {
		return 0, 0
	}
	count := func() (usage, slots int64) { // These fail only as the group ends.
		usage, _ = readNumber(g.paths.Memory, g.memoryFile("memory.usage_in_bytes", "memory.current"))
		if g.paths.Memory == g.paths.Unified {
			slots, _ = readNumber(g.paths.Memory, "memory.swap.current")
		}
		return usage, slots
	}
	if g.paths.Memory == g.paths.Unified {
		if slots, _ := readNumber(g.paths.Memory, "memory.swap.current"); slots == 0 {
			return 0, 0
		}
	} else if sum, _ := readNumber(g.paths.Memory, "memory.memsw.usage_in_bytes"); sum <= limit {
		return 0, 0
	}
	// Pages move between the readings. The lesser of two counts none of those twice.
	usage, slots := count()
	stat, _ := readStat(g.paths.Memory)
	laterUsage, laterSlots := count()
	swapped := max(stat["swap"], min(slots, laterSlots)-stat["swapcached"], 0)
	resident = min(usage, laterUsage) - stat["active_file"] - stat["inactive_file"] - stat["slab_reclaimable"]
	return max(0, resident-stat["zswap"]+swapped-limit), resident - stat["swapcached"]
}

func (g *Group) inForceLocked() int64 { return g.limits.Memory + g.limits.Extra + g.headroom }

// sparedExcess returns by how much a group of version 2 may seem to be over its limit, before it is killed for that.
func sparedExcess() int64 { return statLag + int64(runtime.NumCPU())*processorLag }

// CheckFit returns an error if reading the group's pages back from swap would take it over its limit.
// While its swap is open, it passes whatever [Group.EnforceLimit] spares: other pages then go out as those come in. So no group runs on unsaved.
// A restore must then make room for [Resident.Overdraft].
func (g *Group) CheckFit() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	var spared int64
	if g.paths.Memory == g.paths.Unified && g.Swaps() {
		spared = sparedExcess()
	}
	if excess, _ := g.overdraftLocked(g.inForceLocked()); excess > spared {
		return fmt.Errorf("with what it has in swap, it holds %d MiB more than its limit: raise its --memory", (excess-1)>>20+1)
	}
	return nil
}

// EnforceLimit has the kernel kill a process, as at its own limit, if a group of version 2 has outgrown the limit on the sum.
// It spares one that an earlier release, which set no limit on swap, has let outgrow it.
func (g *Group) EnforceLimit() error {
	if g.paths.Memory != g.paths.Unified {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	excess, resident := g.overdraftLocked(g.inForceLocked())
	if excess <= sparedExcess() || resident <= statLag {
		return nil
	}
	open, err := readNumber(g.paths.Memory, "memory.swap.max")
	if err != nil {
		return nil //nolint:nilerr // No limit reads as "max".
	}
	// Without swap, the second write returns once the group fits, which takes a kill.
	return errors.Join(
		write(g.paths.Memory, "memory.swap.max", "0"), write(g.paths.Memory, "memory.max", strconv.FormatInt(resident-statLag/8, 10)),
		g.limitLocked(g.limits.Memory), write(g.paths.Memory, "memory.swap.max", strconv.FormatInt(open, 10)))
}

// KeepCallerResident moves the caller into its [Leaf], whose pages never go to swap. Its later children are there too.
func KeepCallerResident() error {
	p, err := Below("any")
	if err != nil {
		return err
	}
	leaf := filepath.Join(filepath.Dir(p.Memory), Leaf)
	if err := errors.Join(p.delegate(Limits{Memory: Unbounded}), os.MkdirAll(leaf, 0o755), write(leaf, "cgroup.procs", "0")); err != nil {
		return err
	}
	if p.Memory == p.Unified {
		p.Unified = leaf
	}
	p.Memory = leaf
	return p.KeepResident()
}

// KeepResident keeps the pages of the group at p out of swap.
func (p Paths) KeepResident() error {
	if p.Memory == p.Unified {
		return write(p.Memory, "memory.swap.max", "0")
	}
	return write(p.Memory, "memory.swappiness", "0")
}
