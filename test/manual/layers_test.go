package manual

import (
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const internal = "github.com/stet-run/stet/internal/"

var spanPattern = regexp.MustCompile("`[^`\n]*`")

// folder returns the folder under internal that holds a package, or "".
func folder(path string) string {
	rest, ok := strings.CutPrefix(path, internal)
	if top, _, _ := strings.Cut(rest, "/"); ok {
		return top
	}
	return ""
}

// goList returns a line for each package that matches.
func goList(t *testing.T, format, pattern string) []string {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, pattern).Output()
	must(t, err)
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func TestPackagesKeepToTheirLayers(t *testing.T) {
	table, _, _ := strings.Cut(section(t, Page(t, root+"docs/architecture.md"), "Layers"), "| Outside")
	layers := map[string]int{}
	for depth, row := range strings.Split(table, "\n") {
		if cells := strings.Split(row, "|"); len(cells) > 2 {
			for _, name := range spanPattern.FindAllString(cells[1], -1) {
				layers[folder(internal+strings.Trim(name, "`"))] = depth
			}
		}
	}
	var folders []string
	for _, line := range goList(t, `{{.ImportPath}} {{join .Imports " "}}`, internal+"...") {
		paths := strings.Fields(line)
		user := folder(paths[0])
		if folders = append(folders, user); layers[user] == 0 {
			t.Errorf("the table lacks %s", paths[0])
			continue
		}
		for _, path := range paths[1:] {
			used := folder(path)
			if layers[used] > layers[user] || (user == "engine" || user == "host") && used == "snapshot" {
				t.Errorf("%s may not import %s", paths[0], path)
			}
		}
	}
	for name := range layers {
		if !slices.Contains(folders, name) {
			t.Errorf("the table names %s, which does not exist", name)
		}
	}
	// The engine's lower packages may depend on no other part of it than these.
	for name, allowed := range map[string][]string{
		"obstacle":       nil,
		"policy":         {"obstacle"},
		"memory/cow":     {"parallel"},
		"hostproc":       {"obstacle"},
		"tracee/amd64":   nil,
		"tracee/seccomp": {"kernel", "tracee/amd64"},
		"tracee/inject":  {"obstacle", "tracee/amd64"},
		"tracee/ptrace":  {"obstacle", "hostproc", "helper", "tracee/amd64"},
		"tracee/restart": {"obstacle", "hostproc", "kernel", "elffile", "tracee/amd64", "tracee/seccomp", "tracee/inject"},
	} {
		for _, path := range goList(t, `{{join .Imports "\n"}}`, internal+"engine/"+name) {
			if used, ok := strings.CutPrefix(path, internal+"engine/"); ok && !slices.Contains(allowed, used) {
				t.Errorf("engine/%s may not import %s", name, path)
			}
		}
	}
	// The policy of a cut has no I/O.
	for _, path := range goList(t, `{{join .Imports "\n"}}`, internal+"engine/policy") {
		if !slices.Contains([]string{"cmp", "fmt", "slices", "time", internal + "base/pidns", internal + "engine/obstacle"}, path) {
			t.Errorf("engine/policy may not import %s", path)
		}
	}
	// Users' programs link all that the Go client imports.
	for _, path := range goList(t, `{{join .Deps "\n"}}`, root+"client") {
		if path == internal+"base/monitor" || layers[folder(path)] > layers["base"] {
			t.Errorf("the client may not depend on %s", path)
		}
	}
}

// Within a folder, a package imports only those of earlier rows.
func TestStoragePackagesKeepTheirOrder(t *testing.T) {
	for top, rows := range map[string][]string{
		"snapshot": {"blob/erasure", "blob format", "keyring", "blob/blobtest packstore", "heads templates", "images recovery", "gc fsck", "", "export outlog"},
		"store":    {"budget buffer idle lag record roster sigv4 watchfs", "catalog", "blobdir groups peer", "replicator s3", "member", "shards", "data mend trust", "rebuild", ""},
	} {
		rank := map[string]int{}
		for i, row := range rows {
			for _, name := range strings.Split(row, " ") {
				rank[path.Join(internal, top, name)] = i + 1
			}
		}
		for _, line := range goList(t, `{{.ImportPath}} {{join .Imports " "}}`, internal+top+"/...") {
			paths := strings.Fields(line)
			for _, used := range paths[1:] {
				if folder(used) == top && rank[used] >= rank[paths[0]] {
					t.Errorf("%s may not import %s", paths[0], used)
				}
			}
		}
	}
	// The store reads who owns a head, and so knows nothing of how generations are written or collected.
	for _, used := range goList(t, `{{join .Deps "\n"}}`, internal+"store") {
		if used == internal+"snapshot" || used == internal+"snapshot/gc" {
			t.Errorf("the store may not depend on %s", used)
		}
	}
}
