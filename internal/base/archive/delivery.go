package archive

import "strings"

// deliveryScript runs the stream's last entry, which only a whole stream has. The script "undo" removes the stages.
// A worker of version 7 knows a copy by this very text.
const deliveryScript = `trap '[ ! -e "$1/undo" ] || sh "$1/undo"; rm -rf "$1"' EXIT
trap 'exit 1' HUP INT TERM PIPE
tar -xpf - --no-same-owner && sh "$1/commit"`

// Delivery returns the command that takes a copy into an actor. The stream puts the scripts "undo" and "commit" in the given directory.
func Delivery(scripts string) []string { return []string{"sh", "-c", deliveryScript, "sh", scripts} }

// OwnedDelivery is [Delivery] for a stream whose entries keep their owners. A worker of version 6 does not undo it.
func OwnedDelivery(scripts string) []string {
	return []string{"sh", "-c", strings.Replace(deliveryScript, " --no-same-owner", "", 1), "sh", scripts}
}
