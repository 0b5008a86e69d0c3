// Package recipe turns a Dockerfile, or the steps of E2B's packages, into a plan that has no variables left. It does no I/O.
package recipe

import (
	"bytes"
	"fmt"
	"path"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/stet-run/stet/internal/base/spec"
)

const (
	// Scratch is the name of the image without files.
	Scratch = "scratch"
	// OwnBase is the template that stands in for E2B's default image. It is never sought in a registry.
	OwnBase = "base"
	// MaxText bounds a Dockerfile or a .dockerignore, and maxSteps the steps of a plan.
	MaxText, maxSteps = 1 << 20, 1000
	defaultPath       = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
)

// A Recipe has been checked as far as that takes no image.
type Recipe interface {
	// Bases names the images and templates that it needs.
	Bases() []string
	// Copies reports whether it reads the context.
	Copies() bool
	// Plan returns the stages to build, each after those that it copies from. The last is the template. Call it once.
	Plan(bases map[string]Result) ([]*Stage, error)
}

// A Result is what a stage starts from, or ends with.
type Result struct {
	// Image is the id of the one under its steps.
	Image  string
	Config spec.ImageConfig
	// User and Dir are set if a step has chosen them.
	User, Dir string
}

// A Stage is all that happens to the files of one image.
type Stage struct {
	Result
	// Name is for the log.
	Name  string
	Steps []Step
	// HasCommand says that its Cmd or Entrypoint is not the base's.
	HasCommand bool
	// Shell runs a template's start command, and its test of readiness.
	Shell []string
}

// A Step changes files. It has one of Run, Copy and Dirs. Steps whose JSON is equal make the same of the same files.
type Step struct {
	// Number is its line in a Dockerfile, or else counts from 1. Text says what it does.
	Number int    `json:"-"`
	Text   string `json:"-"`
	// Force keeps it from being taken from the cache.
	Force bool `json:"-"`

	Run  *Run  `json:",omitempty"`
	Copy *Copy `json:",omitempty"`
	Dirs *Dirs `json:",omitempty"`
}

// A Run is a command.
type Run struct {
	Args, Env []string
	User, Dir string
	// Script, if not empty, is a program to run in place of Args.
	Script string
	// Empty lists the directories that are empty for the command, and afterwards as they were before.
	Empty []Dirs
}

// Dirs are directories to make.
type Dirs struct {
	Paths []string
	// Home is the account from whose home relative paths start.
	Home, Owner string
	Mode        uint32
}

// A Copy brings files in.
type Copy struct {
	// Sources are patterns for the files of From or, if that is nil, of the archive whose digest is Files, or else of the context.
	Sources []string `json:"-"`
	From    *Stage   `json:"-"`
	Files   string   `json:"-"`
	// Inline has further files, by their names.
	Inline map[string]string `json:"-"`
	// Unpack has archives among the sources unpacked.
	Unpack bool
	// IntoDir says that Dest is a directory, even if it does not exist.
	Dest        string
	IntoDir     bool
	Home, Owner string
	Mode        *uint32
}

// An Error is the fault of one step.
type Error struct {
	// Number is the step's, and Where names the step.
	Number int
	Where  string
	Err    error
}

func (e *Error) Error() string { return e.Where + ": " + e.Err.Error() }
func (e *Error) Unwrap() error { return e.Err }

// Blame returns err as the step's.
func (s Step) Blame(err error) error {
	if err == nil {
		return nil
	}
	return &Error{s.Number, s.Text, err}
}

// brief returns the beginning of a step's first line.
func brief(text string) string {
	const most = 120
	line, _, more := strings.Cut(strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "?"), func(r rune) bool { return r == ' ' || r == '\t' }), " "), "\n")
	if short := fmt.Sprintf("%.*s", most, line); more || short != line {
		return short + " ..."
	}
	return line
}

// clean returns a text file as it would be with LF, in UTF-8 without a byte order mark.
func clean(what string, text []byte) ([]byte, error) {
	if len(text) > MaxText {
		return nil, fmt.Errorf("the %s has %d bytes: use at most %d", what, len(text), MaxText)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	if err != nil || bytes.IndexByte(text, 0) >= 0 {
		return nil, fmt.Errorf("the %s is not text: save it in UTF-8", what)
	}
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), nil
}

func parseMode(text string) (*uint32, error) {
	if text == "" {
		return nil, nil
	}
	mode, err := strconv.ParseUint(text, 8, 12)
	if err != nil {
		return nil, fmt.Errorf("the mode %.20q is not supported: write it in octal, such as 755", text)
	}
	return new(uint32(mode)), nil
}

// begin returns a stage that has no steps yet.
func begin(name string, base Result) (*Stage, error) {
	if base.Config.OnBuild {
		return nil, fmt.Errorf("the image %.200q has ONBUILD instructions, which are not supported: use its base, and write them out", name)
	}
	base.Config.Env = spec.MergeEnv([]string{defaultPath}, base.Config.Env)
	base.Config.Dir = path.Join("/", base.Config.Dir)
	return &Stage{Result: base, Name: name}, nil
}
