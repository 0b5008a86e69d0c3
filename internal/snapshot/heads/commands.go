package heads

import (
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/base/spec"
)

// maxCommands is the bytes of earlier commands beyond which a head takes no further one.
const maxCommands = 8 * spec.MaxCommand

// A Command is an earlier one of an actor's, with the kept generations that belong to it. All others belong to that of its spec.
// Copies of a head share their commands, so none is changed in place.
type Command struct {
	Args        []string `json:"args"`
	Generations []uint64 `json:"generations"`
	// From, unless it is 0, adds all generations from that one on: a rollback has brought the command's processes back.
	From uint64 `json:"from,omitempty"`
}

func (c Command) equal(o Command) bool {
	return slices.Equal(c.Args, o.Args) && slices.Equal(c.Generations, o.Generations) && c.From == o.From
}

// CommandOf returns the command that a kept generation runs, or starts if it has no processes.
func (h Head) CommandOf(generation uint64) []string {
	for _, c := range h.Commands {
		if slices.Contains(c.Generations, generation) || c.From != 0 && generation >= c.From {
			return c.Args
		}
	}
	return h.Spec.Args
}

// CheckCommand returns an error unless the head has room for args beside the commands that it has.
func (h Head) CheckCommand(args []string) error {
	size := 0
	for _, c := range h.Commands {
		if slices.Equal(c.Args, args) {
			return nil
		}
		for _, arg := range c.Args {
			size += len(arg) + 1
		}
	}
	if size > maxCommands && !slices.Equal(args, h.Spec.Args) {
		return errors.New("the earlier commands in its history leave no room for another: wait until those generations are dropped, or fork it")
	}
	return nil
}

// setCommands gives the spec one command, and the generations from a number on another or the same. The earlier ones keep theirs.
func (h *Head) setCommands(inSpec, running []string, from uint64) {
	var all []Command
	entry := func(args []string) *Command {
		i := slices.IndexFunc(all, func(c Command) bool { return slices.Equal(c.Args, args) })
		if i < 0 {
			i, all = len(all), append(all, Command{Args: args})
		}
		return &all[i]
	}
	for _, k := range h.Kept {
		if k.Generation < from {
			c := entry(h.CommandOf(k.Generation))
			c.Generations = append(c.Generations, k.Generation)
		}
	}
	entry(running).From = from
	h.Commands, h.Spec.Args = slices.DeleteFunc(all, func(c Command) bool { return slices.Equal(c.Args, inSpec) }), inSpec
}

// dropCommands forgets those whose generations are no longer kept.
func (h *Head) dropCommands() {
	h.Commands = slices.DeleteFunc(slices.Clone(h.Commands), func(c Command) bool {
		return c.From == 0 && !slices.ContainsFunc(c.Generations, func(g uint64) bool { return h.KeepsAny(g, g) })
	})
}
