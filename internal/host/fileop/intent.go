package fileop

import (
	"slices"
	"strings"

	"github.com/stet-run/stet/internal/host/fileop/names"
	"github.com/stet-run/stet/internal/host/fileop/program"
)

// TagEnv returns the environment entry that a change and its [Finisher] share. No other change of the actor may have that tag.
func TagEnv(tag string) string { return program.TagVariable + "=" + tag }

// FinishesCopy reports whether a result of [Finisher] is that of a copy.
func FinishesCopy(finisher []string) bool {
	return len(finisher) > 1 && Kind(finisher[1]) == finishCopy
}

// Finisher returns the operation that finds the record of a command's intent, and completes or discards its change. It lacks its
// last argument. The result is nil for a command that keeps no record.
func Finisher(args, env []string) []string {
	if i := slices.IndexFunc(env, func(entry string) bool { return strings.HasPrefix(entry, names.CopyVariable) }); i >= 0 {
		return []string{Path, string(finishCopy), env[i][len(names.CopyVariable):]}
	}
	switch {
	case len(args) != len(Op{}.Args()) || args[0] != Path:
	case Kind(args[1]) == Write:
		return []string{Path, string(discard), args[2]}
	case Kind(args[1]) == Rename:
		return []string{Path, string(discard), args[3]}
	case Kind(args[1]) == WriteMany:
		return []string{Path, string(finishMany), "/"}
	}
	return nil
}
