package recipe

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/stet-run/stet/internal/base/spec"
)

// platformArgs are the arguments that every Dockerfile may declare.
var platformArgs = []string{
	"BUILDPLATFORM=linux/amd64", "BUILDOS=linux", "BUILDARCH=amd64", "BUILDVARIANT=",
	"TARGETPLATFORM=linux/amd64", "TARGETOS=linux", "TARGETARCH=amd64", "TARGETVARIANT=",
}

var (
	dockerSyntax = regexp.MustCompile(`^(docker\.io/)?docker/dockerfile([:@]|$)`)
	remoteSource = regexp.MustCompile(`^(https?://|git://|git@|ssh://)`)
)

// A dockerfile is the stages that a target needs.
type dockerfile struct {
	budget
	escape rune
	// given are the caller's arguments, and global those that are declared before the first FROM.
	given, global []string
	stages        []instructions.Stage
	target        int
	bases         []string
	copies        bool
	// checked is true for the stages that have been checked, and false for those that are being.
	checked map[int]bool
}

// Dockerfile checks one, with arguments of the form NAME=VALUE. An empty target is its last stage.
func Dockerfile(text []byte, args []string, target string) (Recipe, error) {
	text, err := clean("Dockerfile", text)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(text, []byte("\n")) { // Otherwise a CR is a part of its command.
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	if syntax, _, _, ok := parser.DetectSyntax(text); ok && !dockerSyntax.MatchString(syntax) {
		return nil, fmt.Errorf("the syntax %.80q is not supported: use docker/dockerfile", syntax)
	}
	if err := spec.ValidateCommand([]string{"build"}, args); err != nil {
		return nil, fmt.Errorf("the build's arguments: %w", err)
	}
	if nesting(string(text))*len(text)*workPerLevel > maxWork { // The parser looks into variables, for here-documents.
		return nil, errors.New("the Dockerfile is too large for so many variables that may be nested: put its scripts in files")
	}
	parsed, err := parser.Parse(bytes.NewReader(text))
	if err != nil {
		return nil, located(err)
	} else if len(parsed.AST.Children) > maxSteps {
		return nil, fmt.Errorf("the Dockerfile has %d instructions: use at most %d", len(parsed.AST.Children), maxSteps)
	}
	for _, n := range parsed.AST.Children {
		// BuildKit refuses that too, but only after work that grows with the square of the chain.
		if n.Next != nil && len(n.Next.Children) > 0 && strings.EqualFold(n.Next.Children[0].Value, "ONBUILD") {
			return nil, stepAt(n.Location(), n.Original).Blame(errors.New("ONBUILD cannot follow ONBUILD"))
		}
	}
	stages, declared, err := instructions.Parse(parsed.AST, nil)
	if err != nil {
		return nil, located(err)
	} else if len(stages) == 0 {
		return nil, errors.New("the Dockerfile has no FROM")
	}
	d := &dockerfile{escape: parsed.EscapeToken, given: args, global: platformArgs, stages: stages, target: len(stages) - 1, checked: map[int]bool{}}
	for _, c := range declared {
		if d.global, err = d.declare(d.global, &c); err != nil {
			return nil, stepOf(&c).Blame(err)
		}
	}
	if target != "" {
		if d.target = d.named(target, len(stages)); d.target < 0 {
			return nil, fmt.Errorf("the Dockerfile has no stage named %.80q", target)
		}
	}
	return d, d.check(d.target)
}

// located gives a parser's error its line.
func located(err error) error {
	if e, ok := errors.AsType[*parser.LocationError](err); ok && len(e.Locations) > 0 && len(e.Locations[0]) > 0 {
		line := e.Locations[0][0].Start.Line
		return &Error{line, "the Dockerfile", fmt.Errorf("%.300s", strings.ToValidUTF8(err.Error(), "?"))}
	}
	return fmt.Errorf("the Dockerfile: %.300s", strings.ToValidUTF8(err.Error(), "?"))
}

func stepAt(where []parser.Range, code string) Step {
	return Step{Number: where[0].Start.Line, Text: fmt.Sprintf("line %d, %s", where[0].Start.Line, brief(code))}
}

func stepOf(c instructions.Command) Step { return stepAt(c.Location(), fmt.Sprint(c)) }

func (d *dockerfile) Bases() []string { return d.bases }

func (d *dockerfile) Copies() bool { return d.copies }

func lookUp(env []string, name string) (string, bool) { return shell.EnvsFromSlice(env).Get(name) }

// declare returns env with the arguments that c declares, as far as they have values.
func (d *dockerfile) declare(env []string, c *instructions.ArgCommand) (_ []string, err error) {
	for _, arg := range c.Args {
		if err := d.spendOn(env, env, d.given, d.global); err != nil {
			return nil, err
		}
		value, set := lookUp(d.given, arg.Key)
		if !set && arg.Value != nil {
			if value, err = d.expander(env, false)(*arg.Value); err != nil {
				return nil, err
			}
		} else if !set {
			if value, set = lookUp(d.global, arg.Key); !set {
				continue
			}
		}
		env = spec.MergeEnv(env, []string{arg.Key + "=" + value})
		if err := spec.ValidateCommand([]string{"ARG"}, env); err != nil {
			return nil, err
		}
	}
	return env, nil
}

// named returns the index of the last stage with a name among the first n, or -1.
func (d *dockerfile) named(name string, n int) int {
	for i, s := range slices.Backward(d.stages[:n]) {
		if s.Name != "" && strings.EqualFold(s.Name, name) {
			return i
		}
	}
	return -1
}

// source returns the index of the stage that --from names, or -1 for an image.
func (d *dockerfile) source(from string) int {
	if i, err := strconv.Atoi(from); err == nil && i >= 0 && i < len(d.stages) {
		return i
	}
	return d.named(from, len(d.stages))
}

// need checks a stage or, for -1, notes an image.
func (d *dockerfile) need(stage int, image string) error {
	if stage >= 0 {
		return d.check(stage)
	} else if !slices.Contains(d.bases, image) {
		d.bases = append(d.bases, image)
	}
	return nil
}

// check refuses what is not supported in a stage, and in those that it needs.
func (d *dockerfile) check(index int) (err error) {
	s := &d.stages[index]
	from := stepAt(s.Location, s.SourceCode)
	if done, seen := d.checked[index]; done {
		return nil
	} else if seen {
		return from.Blame(errors.New("the stage needs itself"))
	}
	d.checked[index] = false
	if err := d.spendOn(d.global); err != nil {
		return from.Blame(err)
	}
	expand := d.expander(d.global, false)
	platform, badPlatform := expand(s.Platform)
	s.BaseName, err = expand(s.BaseName)
	switch {
	case err != nil || badPlatform != nil:
		return from.Blame(errors.Join(err, badPlatform))
	case s.BaseName == "":
		return from.Blame(errors.New("it names no image: give its ARG a value"))
	case !slices.Contains([]string{"", "linux/amd64", "linux/x86_64", "amd64"}, platform):
		return from.Blame(fmt.Errorf("the platform %.40q is not supported: use linux/amd64", platform))
	}
	if err := d.need(d.named(s.BaseName, index), s.BaseName); err != nil {
		return err
	}
	for _, c := range s.Commands {
		if what := unsupported(c); what != "" {
			return stepOf(c).Blame(fmt.Errorf("%s is not supported", what))
		}
		switch c := c.(type) {
		case *instructions.AddCommand:
			d.copies = true
		case *instructions.CopyCommand:
			if c.From == "" {
				d.copies = true
			} else if err := d.need(d.source(c.From), c.From); err != nil {
				return err
			}
		}
	}
	d.checked[index] = true
	return nil
}

// unsupported names what of an instruction is not, if anything.
func unsupported(c instructions.Command) string {
	switch c := c.(type) {
	case *instructions.OnbuildCommand:
		return "ONBUILD"
	case *instructions.RunCommand:
		for _, flag := range c.FlagsUsed {
			if flag != "mount" && (flag != "network" || instructions.GetNetwork(c) != instructions.NetworkDefault) {
				return "RUN --" + flag
			}
		}
		_ = c.Expand(func(word string) (string, error) { return word, nil }) // The plan reports a fault.
		for _, m := range instructions.GetMounts(c) {
			if m.Type != instructions.MountTypeCache && m.Type != instructions.MountTypeTmpfs {
				return "RUN --mount=type=" + string(m.Type)
			} else if m.From != "" {
				return "RUN --mount with from"
			}
		}
	case *instructions.CopyCommand:
		switch {
		case c.Parents:
			return "COPY --parents"
		case len(c.ExcludePatterns) > 0:
			return "COPY --exclude"
		case strings.Contains(c.From, "$"):
			return "a variable in COPY --from"
		}
	case *instructions.AddCommand:
		switch {
		case slices.ContainsFunc(c.SourcePaths, remoteSource.MatchString) || c.Checksum != "" || c.KeepGitDir != nil:
			return remoteAdd
		case len(c.ExcludePatterns) > 0:
			return "ADD --exclude"
		}
	}
	return ""
}

const remoteAdd = "ADD from a URL or a repository (use RUN with curl or git)"
