package proxy

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/host/fileop"
)

// This file is frozen. It has the shell scripts by which version 4 makes file calls, and reads their output, for a worker
// that has no program to make them. The scripts get a path as $1, and the operation's argument as $2.

func scriptArgs(op fileop.Op) []string {
	text := map[fileop.Kind]string{
		fileop.Read: readScript, fileop.Stat: statScript, fileop.List: listScript, fileop.Write: fillStep,
		fileop.MakeDir: mkdirScript, fileop.Rename: renameScript, fileop.Remove: linkItself + removeScript,
	}[op.Kind]
	if text = expandHome + mustReach + text; op.Kind == fileop.Write {
		if op.Arg != "" {
			text += labelStep
		}
		text = onHangUp + text + setIDStep + pastRecall + checkedRename
	}
	plain := func(p string) string { // No tool takes such a path for an option.
		if path.IsAbs(p) {
			return p
		}
		return "./" + p
	}
	return []string{"sh", "-c", text, "stet", plain(op.Path), plain(op.Arg)}
}

const (
	mustExist = `[ -e "$1" ] || [ -L "$1" ] || exit 44; `
	// expandHome goes before each script, and lets either path start at the user's home.
	expandHome = `case $1 in "./~"|"./~/"*) set -- "${HOME:?}${1#???}" "$2";; esac; case $2 in "./~"|"./~/"*) set -- "$1" "${HOME:?}${2#???}";; esac; `
	// mustReach goes after it. What lies behind a directory that the user may not enter is not missing.
	mustReach = `d=$1; while [ "$d" != "${d%/*}" ] && [ ! -e "$d" ]; do d=${d%/*}; done
[ "$d" = "$1" ] || [ ! -d "$d/" ] || [ -x "$d/" ] || { echo "permission denied" >&2; exit 1; }; `

	mkdirScript  = `exec mkdir -p "$1"`
	renameScript = mustExist + `exec mv -fT "$1" "$2"`
	removeScript = mustExist + `exec rm -rf "$1"`
	// linkItself goes before that. Given a link with a slash at its end, rm would empty the link's target.
	linkItself = `p=$1; while [ "$p" != "${p%/}" ]; do p=${p%/}; done; [ ! -L "$p" ] || set -- "$p"; `

	readScript = `[ -e "$1" ] || case $(LC_ALL=C stat -L "$1" 2>&1) in *"Permission denied") echo "permission denied" >&2; exit 1;; *) exit 44;; esac
[ -f "$1" ] || { echo "not a regular file" >&2; exit 1; }; exec cat "$1"`
	// fillStep fills a file beside the one that $1 leads to.
	// The x keeps the line breaks with which a name may end. Only root can keep another's file theirs.
	fillStep = `f=$1; [ ! -L "$f" ] || { f=$(readlink -f "$f" && echo x) && f=${f%?x}; } || exit
[ -n "${f##*/}" ] && { [ ! -e "$f" ] || [ -f "$f" ]; } || { echo "not a regular file" >&2; exit 1; }
d=${f%/*}/; t=$d.stet-write-$$; [ -d "$d" ] || mkdir -p "$d" || exit
trap 'rm -f "$t"; exit 143' TERM
if [ -e "$f" ]; then (umask 077; : >"$t") && { chown "$(stat -c %u:%g "$f")" "$t" 2>/dev/null || :; } && chmod "$(stat -c %a "$f")" "$t"; fi && cat >"$t" && `
	// onHangUp goes before that. The worker hangs up a write whose controller has gone without calling it off, and closes its outputs.
	onHangUp = `t=; trap 'rm -f "$t"; exit 143' HUP; trap : PIPE; `
	// setIDStep goes after the filling, which has cleared the set-id bits. They come back only for the same owner.
	setIDStep = `if { [ -u "$f" ] || [ -g "$f" ]; } && [ "$(stat -c %u:%g "$f")" = "$(stat -c %u:%g "$t")" ]; then chmod "$(stat -c %a "$f")" "$t"; fi && `
	// pastRecall goes before the rename, so that a script which has made that never ends as one that was called off.
	pastRecall = `trap '' TERM HUP && `
	// checkedRename ends a write. Not every mv can be told to refuse a directory that has appeared meanwhile.
	checkedRename = `mv -f "$t" "$f" && t=$f/${t##*/} && { [ ! -e "$t" ] || { echo "not a regular file" >&2; false; }; } && exit
e=$?; rm -f "$t"; exit $e`

	attributePrefix = "user.stet."
	// dumpMetadata prints that of the files which follow it.
	dumpMetadata = `getfattr -h -d -e hex -m '^user\.stet\.' --absolute-names`
	// labelStep gives $t the attributes in $2, and goes on if it could.
	labelStep = `(set -f; for m in ${2#./}; do setfattr -n "${m%%=*}" -v "${m#*=}" "$t" || exit; done) && `
)

// Each of these scripts prints its working directory and $1, the target of a link or nothing, and metadata, each followed by a NUL, and then records.
const (
	// No path that find prints has two slashes in a row, so they end each record.
	statFields = `%f/%s/%i/%u/%g/%U/%G/%y/%Y/`
	whereFrom  = `printf '%s\0%s\0' "$PWD" "$1"; `
	statScript = mustExist + whereFrom + `[ ! -L "$1" ] || readlink -f "$1"; printf '\0'; ` + dumpMetadata + ` "$1" 2>/dev/null; printf '\0'; exec stat -c '` + statFields + `.//' "$1"`
	// A file that goes meanwhile is left out.
	listScript = mustExist + `[ -d "$1" ] || { echo "not a directory" >&2; exit 1; }; ` + whereFrom + `printf '\0'; cd "$1/" || exit
! command -v getfattr >/dev/null || find . -mindepth 1 -maxdepth "${2#./}" -exec ` + dumpMetadata + ` {} + 2>/dev/null; printf '\0'
{ e=$(LC_ALL=C find . -mindepth 1 -maxdepth "${2#./}" -exec stat -c '` + statFields + `%n//' {} + 2>&1 >&3) && exit; } 3>&1
while IFS= read -r line; do case $line in *"No such file or directory") ;; *) echo "$line" >&2; exit 1;; esac; done <<EOF
$e
EOF`

	// maxRoot bounds the path with which those of a listing begin: a working directory and a path from there.
	maxRoot = 2 * unix.PathMax
)

var (
	errStat     = rpc.Errorf(connect.CodeFailedPrecondition, "the actor's stat is not that of GNU or BusyBox")
	octalEscape = regexp.MustCompile(`\\[0-3][0-7][0-7]`)
	fileTypes   = map[uint32]string{syscall.S_IFREG: "file", syscall.S_IFDIR: "dir", syscall.S_IFLNK: "link"}
)

// parseStats reads the output of statScript or listScript, which the actor can make what it likes. It charges the memory of the answer.
func parseStats(output string, charge func(bytes int) error) (found []*v1.File, _ error) {
	parts := strings.SplitN(strings.ToValidUTF8(output, "\uFFFD"), "\x00", 5)
	if len(parts) < 5 {
		return nil, errStat
	}
	root, target := parts[1], strings.TrimSuffix(parts[2], "\n")
	if !path.IsAbs(root) {
		root = parts[0] + "/" + root
	}
	if len(root) > maxRoot {
		return nil, rpc.Errorf(connect.CodeFailedPrecondition, "the path is over %d bytes long: use a command", maxRoot)
	}
	if !slices.Contains(strings.Split(root, "/"), "..") { // After a link, that leads elsewhere than it seems to.
		root = path.Clean(root)
	}
	if err := charge(entryCost * strings.Count(parts[3], "\n")); err != nil {
		return nil, err
	}
	metadata := parseMetadata(parts[3])
	for record := range strings.SplitSeq(parts[4], "//\n") {
		if record == "" {
			continue
		}
		file, name, err := parseStat(record)
		if err != nil {
			return nil, err
		}
		own := metadata[name]
		if name == "." { // It is $1 itself.
			own = metadata[parts[1]]
		}
		file.Path = cmp.Or(strings.TrimSuffix(root, "/")+strings.TrimPrefix(name, "."), "/")
		file.Name, file.Target, file.Metadata = path.Base(file.Path), target, own
		if err := charge(costOf(file)); err != nil {
			return nil, err
		}
		found = append(found, file)
	}
	return found, nil
}

// parseStat reads statFields and the name after them.
func parseStat(record string) (_ *v1.File, name string, _ error) {
	fields := strings.SplitN(record, "/", 10)
	if len(fields) < 10 {
		return nil, "", errStat
	}
	var mode uint32
	var seconds int64
	file := &v1.File{Owner: fields[5], Group: fields[6]}
	if _, err := fmt.Sscanf(strings.Join([]string{fields[0], fields[1], fields[2], fields[8]}, " "), "%x %d %d %d", &mode, &file.Size, &file.Inode, &seconds); err != nil {
		return nil, "", errStat
	}
	file.Type, file.Mode = cmp.Or(fileTypes[mode&syscall.S_IFMT], "other"), mode&^syscall.S_IFMT
	const nameless = "UNKNOWN"
	if file.Owner == nameless {
		file.Owner = fields[3]
	}
	if file.Group == nameless {
		file.Group = fields[4]
	}
	exact, _ := time.Parse("2006-01-02 15:04:05 -0700", fields[7]) // Only the fraction is wanted, and it may have none.
	if modified := timestamppb.New(time.Unix(seconds, int64(exact.Nanosecond()))); modified.IsValid() {
		file.Modified = modified
	}
	return file, fields[9], nil
}

// parseMetadata reads the output of dumpMetadata, and returns each file's by its name.
func parseMetadata(output string) map[string]map[string]string {
	unescape := func(text string) string {
		return strings.ToValidUTF8(octalEscape.ReplaceAllStringFunc(text, func(code string) string {
			b, _ := strconv.ParseUint(code[1:], 8, 8) // The pattern allows nothing else.
			return string([]byte{byte(b)})
		}), "\uFFFD")
	}
	files, current := map[string]map[string]string{}, map[string]string{}
	for line := range strings.SplitSeq(output, "\n") {
		if name, ok := strings.CutPrefix(line, "# file: "); ok {
			current = map[string]string{}
			files[unescape(name)] = current
		} else if attribute, ok := strings.CutPrefix(line, attributePrefix); ok {
			key, coded, _ := strings.Cut(attribute, "=")
			value, _ := hex.DecodeString(strings.TrimPrefix(coded, "0x")) // An empty one may be "".
			current[unescape(key)] = strings.ToValidUTF8(string(value), "\uFFFD")
		}
	}
	return files
}
