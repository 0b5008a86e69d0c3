package proxy

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
)

// Each script prints its working directory and $1, the target of a link or nothing, and metadata, each followed by a NUL, and then records.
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

	// maxListing bounds the bytes of a script's output that are collected.
	maxListing = 16 << 20
	// maxRoot bounds the path with which those of a listing begin: a working directory and a path from there.
	maxRoot = 2 * unix.PathMax
)

// StatFile implements the API.
func (f files) StatFile(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.File], error) {
	found, err := f.describe(ctx, req.Msg, statScript)
	if err != nil || len(found) != 1 {
		return nil, cmp.Or(err, errStat)
	}
	return connect.NewResponse(found[0]), nil
}

// ListFiles implements the API.
func (f files) ListFiles(ctx context.Context, req *connect.Request[v1.FileRequest]) (*connect.Response[v1.ListFilesResponse], error) {
	req.Msg.To = fmt.Sprint(max(req.Msg.Depth, 1))
	found, err := f.describe(ctx, req.Msg, listScript)
	slices.SortFunc(found, func(a, b *v1.File) int { return strings.Compare(a.Path, b.Path) })
	return connect.NewResponse(&v1.ListFilesResponse{Files: found}), err
}

func (f files) describe(ctx context.Context, req *v1.FileRequest, text string) ([]*v1.File, error) {
	s, err := f.script(req, text, false)
	if err != nil {
		return nil, err
	}
	var listing strings.Builder
	charge := f.listings.open(ctx, spec.Tenant(req.Name))
	err = s.run(ctx, func(p []byte) error {
		if listing.Len()+len(p) > maxListing {
			return errTooMany
		}
		listing.Write(p)
		return charge(len(p))
	})
	if err != nil {
		return nil, err
	}
	return parseStats(listing.String(), charge)
}

var (
	errStat   = rpc.Errorf(connect.CodeFailedPrecondition, "the actor's stat is not that of GNU or BusyBox")
	fileTypes = map[uint32]string{syscall.S_IFREG: "file", syscall.S_IFDIR: "dir", syscall.S_IFLNK: "link"}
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
