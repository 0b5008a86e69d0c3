package recipe

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/moby/patternmatcher"
	"github.com/moby/patternmatcher/ignorefile"
)

// maxPatternBytes bounds the sum of a .dockerignore's patterns, and with that the time that one file's name takes.
const maxPatternBytes = 128 << 10

var (
	// lineEnds makes a line's end of each CR, but of the one in "Icon[\r]", which is how macOS's icons are named.
	lineEnds = strings.NewReplacer("[\r]", "[\r]", "\r", "\n")
	// windowsPath matches a backslash before a letter or digit. The matcher would take that for a class of characters, and hide other files than are meant.
	windowsPath = regexp.MustCompile(`^(?:[^\\]|\\.)*\\[\pL\d]`)
)

// An Ignore is a .dockerignore. Goroutines may not share it.
type Ignore struct {
	matcher *patternmatcher.PatternMatcher
	// trail has the last name that was asked about, after each directory above it.
	trail []verdict
}

// A verdict is what the patterns have made of one name.
type verdict struct {
	name    string
	hidden  bool
	matches patternmatcher.MatchInfo
}

// ParseIgnore reads one, which may be empty. It refuses a line that is no pattern.
func ParseIgnore(text []byte) (*Ignore, error) {
	text, err := clean(".dockerignore", text)
	if err != nil {
		return nil, err
	}
	var patterns []string
	size := 0
	for i, line := range strings.Split(lineEnds.Replace(string(text)), "\n") {
		if strings.TrimSpace(line) == "" || line[0] == '#' {
			continue
		}
		size += len(line)
		if len(patterns) == maxSteps || size > maxPatternBytes {
			return nil, fmt.Errorf("the .dockerignore has too many patterns: use at most %d, of %d KiB in all", maxSteps, maxPatternBytes>>10)
		}
		found, err := readPattern(line)
		if err != nil {
			return nil, fmt.Errorf("line %d of the .dockerignore, %s: %w", i+1, brief(line), err)
		}
		patterns = append(patterns, found...)
	}
	matcher, err := patternmatcher.New(patterns)
	return &Ignore{matcher: matcher}, err
}

// readPattern returns the pattern in a line, if there is one, once that has been compiled.
func readPattern(line string) ([]string, error) {
	if !utf8.ValidString(line) {
		return nil, errors.New("it is not UTF-8: save the file in that")
	} else if windowsPath.MatchString(line) {
		return nil, errors.New("it has a backslash before a name: write / between directories")
	}
	found, err := ignorefile.ReadAll(strings.NewReader(line))
	if err != nil {
		return nil, err
	}
	// The matcher compiles a pattern at its first use, and uses an exception only for what is hidden.
	for _, before := range [][]string{nil, {"**"}} {
		if _, err := patternmatcher.MatchesOrParentMatches("x", append(before, found...)); err != nil {
			return nil, err
		}
	}
	return found, nil
}

// Hides reports whether it leaves out the file with a clean path from the top of the context.
// Like BuildKit it goes down from the top, so it is quickest for names in order.
func (i *Ignore) Hides(name string) (bool, error) {
	for len(i.trail) > 0 && !isUnder(name, i.trail[len(i.trail)-1].name) {
		i.trail = i.trail[:len(i.trail)-1]
	}
	var v verdict
	if len(i.trail) > 0 {
		v = i.trail[len(i.trail)-1]
	}
	for len(v.name) < len(name) {
		end := len(name)
		if slash := strings.IndexByte(name[len(v.name)+1:], '/'); slash >= 0 {
			end = len(v.name) + 1 + slash
		}
		hidden, matches, err := i.matcher.MatchesUsingParentResults(name[:end], v.matches)
		if err != nil {
			return false, fmt.Errorf("the .dockerignore: %w", err)
		}
		v = verdict{name[:end], hidden, matches}
		i.trail = append(i.trail, v)
	}
	return v.hidden, nil
}

func isUnder(name, dir string) bool {
	rest, ok := strings.CutPrefix(name, dir)
	return ok && strings.HasPrefix(rest, "/")
}

// MayShowUnder reports whether an exception could bring back a file under a directory that it hides.
func (i *Ignore) MayShowUnder(dir string) bool {
	return slices.ContainsFunc(i.matcher.Patterns(), func(p *patternmatcher.Pattern) bool {
		fixed := p.String()
		if wild := strings.IndexAny(fixed, `*?[\`); wild >= 0 {
			fixed = fixed[:wild]
		}
		return p.Exclusion() && (strings.HasPrefix(fixed, dir+"/") || strings.HasPrefix(dir+"/", fixed))
	})
}
