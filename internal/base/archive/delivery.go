package archive

import (
	"slices"
	"strings"
)

const undoScript = `[ ! -e "$1/undo" ] || sh "$1/undo"; rm -rf "$1"`

// deliveryScript runs the stream's last entry, which only a whole stream has. Its first entry removes the stages.
const deliveryScript = `trap '` + undoScript + `' EXIT
trap 'exit 1' HUP INT TERM PIPE
tar -xpf - --no-same-owner && sh "$1/commit"`

// Delivery returns the command that takes a copy into an actor. The stream puts the scripts "undo" and "commit" in the given directory.
func Delivery(scripts string) []string { return []string{"sh", "-c", deliveryScript, "sh", scripts} }

// OwnedDelivery is [Delivery] for a stream whose entries keep their owners. A worker of version 6 does not undo it.
func OwnedDelivery(scripts string) []string {
	return []string{"sh", "-c", strings.Replace(deliveryScript, " --no-same-owner", "", 1), "sh", scripts}
}

// UndoOf returns the command that removes what a [Delivery] has left if it ended without a signal that it could catch. For other args it returns nil.
func UndoOf(args []string) []string {
	if len(args) == 0 || !slices.Equal(args, Delivery(args[len(args)-1])) && !slices.Equal(args, OwnedDelivery(args[len(args)-1])) {
		return nil
	}
	return []string{"sh", "-c", undoScript, "sh", args[len(args)-1]}
}
