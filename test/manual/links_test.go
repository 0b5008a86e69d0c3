package manual

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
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

func TestEveryLinkResolves(t *testing.T) {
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
