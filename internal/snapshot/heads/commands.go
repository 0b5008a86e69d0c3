package heads

import (
	"errors"
	"slices"

	"github.com/stet-run/stet/internal/base/spec"
)

// maxCommands is the bytes of earlier commands beyond which a head takes no further one.
const maxCommands = 8 * spec.MaxCommand

// A Command is one that an actor has had, with the kept generations that belong to it. All others belong to that of its spec.
// Copies of a head share their commands, so none is changed in place.
type Command struct {
	Args        []string `json:"args"`
	Generations []uint64 `json:"generations"`
}

func (c Command) equal(o Command) bool {
	return slices.Equal(c.Args, o.Args) && slices.Equal(c.Generations, o.Generations)
}

// CommandOf returns the command that the actor had in a kept generation.
func (h Head) CommandOf(generation uint64) []string {
	for _, c := range h.Commands {
		if slices.Contains(c.Generations, generation) {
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

// setCommand gives the actor a command from a generation on. The earlier ones keep theirs.
func (h *Head) setCommand(args []string, from uint64) {
	var others []Command
	for _, k := range h.Kept {
		own := h.CommandOf(k.Generation)
		if k.Generation >= from || slices.Equal(own, args) {
			continue
		}
		i := slices.IndexFunc(others, func(c Command) bool { return slices.Equal(c.Args, own) })
		if i < 0 {
			i, others = len(others), append(others, Command{Args: own})
		}
		others[i].Generations = append(others[i].Generations, k.Generation)
	}
	h.Commands, h.Spec.Args = others, args
}

// dropCommands forgets those whose generations are no longer kept.
func (h *Head) dropCommands() {
	h.Commands = slices.DeleteFunc(slices.Clone(h.Commands), func(c Command) bool {
		return !slices.ContainsFunc(c.Generations, func(g uint64) bool { return h.KeepsAny(g, g) })
	})
}
