package spec

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// An ImageConfig is what an image says about the commands that run on it.
type ImageConfig struct {
	Entrypoint []string `json:"entrypoint,omitempty"`
	Cmd        []string `json:"cmd,omitempty"`
	Env        []string `json:"env,omitempty"`
	Dir        string   `json:"dir,omitempty"`
	User       string   `json:"user,omitempty"`
	// Shell runs the commands of a build that starts from the image. OnBuild says that it has steps for such a build.
	Shell   []string `json:"shell,omitempty"`
	OnBuild bool     `json:"on_build,omitempty"`
	// Start and Ready are a template's. Each new actor runs the first in the background, and has started once the second succeeds.
	Start []string `json:"start,omitempty"`
	Ready []string `json:"ready,omitempty"`
}

// Validate holds c to the limits of a command.
func (c ImageConfig) Validate() error {
	return ValidateCommand(slices.Concat([]string{c.Dir, c.User}, c.Entrypoint, c.Cmd, c.Shell, c.Start, c.Ready), c.Env)
}

// Command returns what an actor runs, given the user's arguments and, unless it is nil, entrypoint.
func (c ImageConfig) Command(entrypoint *string, args []string) []string {
	switch {
	case entrypoint == nil && len(args) == 0:
		return slices.Concat(c.Entrypoint, c.Cmd)
	case entrypoint == nil:
		return slices.Concat(c.Entrypoint, args)
	case *entrypoint == "":
		return args
	}
	return slices.Concat([]string{*entrypoint}, args)
}

var imageIDPattern = regexp.MustCompile(`^sha256:[0-9a-f]{64}$`)

// IsImageID reports whether s has the form of an image's ID.
func IsImageID(s string) bool { return imageIDPattern.MatchString(s) }

// PinImage returns the value of [Actor.Image] for one stored copy of an image.
func PinImage(id, build string) string { return id + "/" + build }

// ImageID returns the ID of the actor's image, or "".
func (a Actor) ImageID() string {
	id, _, _ := strings.Cut(a.Image, "/")
	return id
}

// ImageBuild names the stored copy of the actor's image, whose blocks lie under its own.
func (a Actor) ImageBuild() string {
	_, build, _ := strings.Cut(a.Image, "/")
	return build
}

// WarmPrefix begins the name of an actor that holds a warm template's processes. No token can name one, so it never runs.
const WarmPrefix = "stet-warm."

var warmPattern = regexp.MustCompile(`^` + regexp.QuoteMeta(WarmPrefix) + `[0-9a-f]{32}$`)

// IsWarm reports whether a name, which may be qualified, is of that form.
func IsWarm(name string) bool {
	name = Bare(name)
	return strings.HasPrefix(name, WarmPrefix) && warmPattern.MatchString(name)
}

// DefaultTag is what a template's name means without a tag.
const DefaultTag = "latest"

// ParseTemplate splits NAME or NAME:TAG. The tag is empty in the first.
func ParseTemplate(reference string) (name, tag string, _ error) {
	name, tag, tagged := strings.Cut(reference, ":")
	if ValidateName(name) != nil || tagged && ValidateName(tag) != nil || name == "sha256" {
		return "", "", fmt.Errorf("invalid template %.140q: write NAME or NAME:TAG, each of 1 to 63 letters, digits, '_', '.' or '-', starting with a letter or digit", reference)
	}
	return name, tag, nil
}
