package recipe

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/shell"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/account"
)

var (
	loginShell  = []string{"/bin/bash", "-l", "-c"}
	accountName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_.-]{0,31}$`)
	// arguments has the least and the most that each type of step takes.
	arguments = map[string][2]int{"RUN": {1, 2}, "COPY": {2, 4}, "ENV": {2, 2 * maxSteps}, "USER": {1, 1}, "WORKDIR": {1, 1}}
)

// steps are a recipe of E2B's packages. They run in a login shell, in their user's home unless they choose a directory.
type steps struct{ *v1.Steps }

// Steps checks such a recipe.
func Steps(m *v1.Steps) (Recipe, error) {
	if (m.FromImage == "") == (m.FromTemplate == "") {
		return nil, errors.New("name either an image or a template to start from")
	} else if len(m.Steps) > maxSteps {
		return nil, fmt.Errorf("the recipe has %d steps: use at most %d", len(m.Steps), maxSteps)
	}
	for i, s := range m.Steps {
		bounds, known := arguments[s.Type]
		var err error
		switch {
		case !known:
			err = fmt.Errorf("the type %.40q is not supported", s.Type)
		case len(s.Args) < bounds[0] || len(s.Args) > bounds[1] || s.Type == "ENV" && len(s.Args)%2 == 1:
			err = fmt.Errorf("it cannot take %d arguments", len(s.Args))
		case s.Type == "COPY" && s.Files == "":
			err = errors.New("it names no uploaded files")
		}
		if err != nil {
			return nil, numbered(i, s).Blame(err)
		}
	}
	return steps{m}, nil
}

func numbered(i int, s *v1.Steps_Step) Step {
	shown := s.Args[:min(len(s.Args), map[string]int{"COPY": 2, "RUN": 1, "USER": 1, "WORKDIR": 1}[s.Type])]
	return Step{Number: i + 1, Text: fmt.Sprintf("step %d, %s", i+1, brief(s.Type+" "+strings.Join(shown, " "))), Force: s.Force}
}

func (r steps) Bases() []string { return []string{cmp.Or(r.FromImage, r.FromTemplate)} }

func (r steps) Copies() bool { return false }

func (r steps) Plan(bases map[string]Result) ([]*Stage, error) {
	s, err := begin("FROM "+r.Bases()[0], bases[r.Bases()[0]])
	if err != nil {
		return nil, err
	}
	if s.Config.User != account.User { // The image's home is another's.
		s.Config.Env = slices.DeleteFunc(s.Config.Env, func(e string) bool { return strings.HasPrefix(e, "HOME=") })
	}
	s.Config.Env = spec.MergeEnv(s.Config.Env, []string{account.Marker})
	s.User, s.Shell, s.Config.Entrypoint, s.Config.Cmd = cmp.Or(s.User, account.User), loginShell, nil, nil
	s.Steps = []Step{{Text: "add the account " + account.User, Run: asRoot(account.Furnish)}}
	var spent budget
	for i, m := range r.Steps.Steps {
		step := numbered(i, m)
		if err := cmp.Or(s.followStep(m, &step, &spent), spent.spend(len(s.Dir)+len(s.User), 0)); err != nil {
			return nil, step.Blame(err)
		}
		if step.Force = slices.ContainsFunc(r.Steps.Steps[:i+1], (*v1.Steps_Step).GetForce); step.Run != nil || step.Copy != nil || step.Dirs != nil {
			s.Steps = append(s.Steps, step)
		}
	}
	s.Config.User, s.Config.Dir = s.User, cmp.Or(s.Dir, homeOf(s.User))
	return []*Stage{s}, s.Config.Validate()
}

func asRoot(script string, args ...string) *Run {
	return &Run{Args: append([]string{"/bin/sh", "-ec", script, "sh"}, args...), Env: []string{defaultPath}, Dir: "/"}
}

// homeOf returns that which an account usually has.
func homeOf(user string) string {
	if user == "root" {
		return "/root"
	}
	return "/home/" + user
}

var variable = regexp.MustCompile(`\$(\w+|\{\w+\})`)

// expand replaces the variables in a value, until that is too long for any command.
func (s *Stage) expand(text string) string {
	size, variables := 0, shell.EnvsFromSlice(s.Config.Env)
	return variable.ReplaceAllStringFunc(text, func(name string) string {
		if size > spec.MaxCommand {
			return ""
		}
		value, _ := variables.Get(strings.Trim(name, "${}"))
		size += len(value)
		return value
	})
}

func (s *Stage) followStep(m *v1.Steps_Step, step *Step, spent *budget) (err error) {
	args := append(slices.Clone(m.Args), "", "")
	within := func(name string) string {
		if path.IsAbs(name) || strings.HasPrefix(name, "~") {
			return name
		}
		return path.Join(s.Dir, name)
	}
	switch m.Type {
	case "ENV":
		for pair := range slices.Chunk(m.Args, 2) {
			value := s.expand(pair[1])
			s.Config.Env = spec.MergeEnv(s.Config.Env, []string{pair[0] + "=" + value})
			if err := cmp.Or(s.Config.Validate(), spent.spend(len(value), 0), spent.spendOn(s.Config.Env, s.Config.Env)); err != nil {
				return err
			}
		}
	case "USER":
		if s.User = args[0]; accountName.MatchString(s.User) {
			step.Run = asRoot(account.Add, s.User)
		}
	case "WORKDIR":
		if s.Dir = within(args[0]); !path.IsAbs(s.Dir) {
			s.Dir = path.Join(homeOf(s.User), strings.TrimPrefix(s.Dir, "~"))
		}
		step.Dirs = &Dirs{Paths: []string{s.Dir}, Owner: s.User}
	case "RUN":
		user, text := cmp.Or(args[1], s.User), args[0]
		if s.Dir == "" {
			text = "cd 2>/dev/null; " + text
		}
		if _, set := lookUp(s.Config.Env, "HOME"); !set && accountName.MatchString(user) { // The actor may still have its image's.
			text = "HOME=~" + user + "; " + text
		}
		step.Run = &Run{Args: append(slices.Clone(loginShell), text), Env: s.Config.Env, User: user, Dir: cmp.Or(s.Dir, "/")}
		return cmp.Or(checkCommand(step.Run), spent.spendOn(s.Config.Env))
	case "COPY":
		source := args[0]
		if wild := strings.IndexAny(source, "*?[{"); wild >= 0 { // The archive has only what the pattern has matched.
			source = path.Dir(source[:wild] + "x")
		}
		step.Copy = &Copy{
			Sources: []string{source}, Files: m.Files, Dest: within(args[1]), Home: s.User, Owner: cmp.Or(args[2], s.User),
			IntoDir: strings.HasSuffix(args[1], "/") || path.Base(args[1]) == ".",
		}
		step.Copy.Mode, err = parseMode(args[3])
	}
	return err
}
