package manual

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

var (
	blockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern    = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation    = regexp.MustCompile(`[^\pL\pN _-]`)
)

// anchors returns those that GitHub gives to the headings of a page.
func anchors(text string) (all []string) {
	for _, m := range headingPattern.FindAllStringSubmatch(blockPattern.ReplaceAllString(text, ""), -1) {
		all = append(all, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(m[1]), ""), " ", "-"))
	}
	return all
}

func TestEveryLinkResolves(t *testing.T) { followLinks(t, root) }

func TestEveryLinkResolvesInThePackage(t *testing.T) {
	dir := t.TempDir()
	unpack := exec.Command("sh", "-ec", root+`scripts/package.sh "$1" "$2"; cd "$2"; tar -xf stet_*.tar.gz`, "sh", localtest.Binary(t), dir)
	if out, err := unpack.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	followLinks(t, filepath.Join(dir, "stet/share/doc/stet"))
}

func followLinks(t *testing.T, root string) {
	links := 0
	must(t, filepath.WalkDir(root, func(page string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "node_modules", "vendor", "bin", "dist"}, entry.Name()):
			return fs.SkipDir
		case filepath.Ext(page) != ".md":
			return nil
		}
		prose := spanPattern.ReplaceAllString(blockPattern.ReplaceAllString(Page(t, page), ""), "")
		for _, m := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if strings.Contains(m[1], "://") {
				continue
			}
			links++
			target, anchor, _ := strings.Cut(m[1], "#")
			if target == "" {
				target = entry.Name()
			}
			target = filepath.Join(filepath.Dir(page), target)
			if _, err := os.Stat(target); err != nil || anchor != "" && !slices.Contains(anchors(Page(t, target)), anchor) {
				t.Errorf("%s: the link %s leads nowhere", page, m[1])
			}
		}
		return nil
	}))
	if links < 50 {
		t.Errorf("there are only %d links", links)
	}
}

func TestTheIndexesListEveryPage(t *testing.T) {
	for index, folder := range map[string]string{"README.md": "docs/", "journal/README.md": ""} {
		pages, err := filepath.Glob(filepath.Join(root, filepath.Dir(index), folder, "*.md"))
		must(t, err)
		for _, page := range pages {
			if name := filepath.Base(page); name != "README.md" && !strings.Contains(Page(t, root+index), "]("+folder+name+")") {
				t.Errorf("%s lacks %s", index, name)
			}
		}
	}
}

func TestTheReadmeCountsTheKnownIssues(t *testing.T) {
	issues := regexp.MustCompile(`(?m)^- |`+"` \\|$").FindAllString(Page(t, root+"docs/known-issues.md"), -1)
	if want := fmt.Sprintf("[%d known issues]", len(issues)); !strings.Contains(Page(t, root+"README.md"), want) {
		t.Errorf("the README lacks %q", want)
	}
}
