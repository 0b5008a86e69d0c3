package recipe

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"

	"github.com/stet-run/stet/internal/base/spec"
)

// proxyArgs reach each command without being declared.
var proxyArgs = []string{"HTTP_PROXY", "HTTPS_PROXY", "FTP_PROXY", "NO_PROXY", "ALL_PROXY"}

// A planner follows a Dockerfile's instructions.
type planner struct {
	*dockerfile
	images  map[string]Result
	planned map[string]*stageState
	// order has the stages whose files are needed.
	order []*Stage
}

// A stageState is a stage, and what its instructions have set so far.
type stageState struct {
	*Stage
	// env has the arguments too.
	env    []string
	ownCmd bool
}

func (d *dockerfile) Plan(bases map[string]Result) ([]*Stage, error) {
	p := &planner{dockerfile: d, images: bases, planned: map[string]*stageState{}}
	last, err := p.stage(d.target, "")
	if err != nil {
		return nil, err
	}
	steps := len(last.Steps)
	for _, s := range p.order {
		steps += len(s.Steps)
	}
	if steps > maxSteps {
		return nil, fmt.Errorf("the stages take %d steps, counting those that they inherit: use at most %d", steps, maxSteps)
	}
	return append(p.order, last.Stage), nil
}

// stage plans the one with an index or, for -1, an image as it is.
func (p *planner) stage(index int, image string) (*stageState, error) {
	key := fmt.Sprint(index)
	if index < 0 {
		key += image
	}
	if known := p.planned[key]; known != nil {
		return known, nil
	} else if index < 0 {
		s, err := begin(image, p.images[image])
		if err != nil {
			return nil, err
		}
		p.planned[key] = &stageState{Stage: s, env: s.Config.Env}
		return p.planned[key], nil
	}
	source := p.stages[index]
	base, err := p.stage(p.named(source.BaseName, index), source.BaseName)
	if err != nil {
		return nil, err
	}
	s := &stageState{Stage: new(*base.Stage), env: base.env}
	s.Name, s.Steps = stepAt(source.Location, source.SourceCode).Text, slices.Clone(s.Steps)
	for _, c := range source.Commands {
		step := stepOf(c)
		if err := p.follow(s, c, &step); err != nil {
			if _, blamed := errors.AsType[*Error](err); blamed {
				return nil, err
			}
			return nil, step.Blame(err)
		} else if err := cmp.Or(s.Config.Validate(), spec.ValidateCommand([]string{"ENV"}, s.env), p.spendOn(s.env, s.Config.Shell, p.given)); err != nil {
			return nil, step.Blame(err)
		}
		if step.Run != nil || step.Copy != nil || step.Dirs != nil {
			s.Steps = append(s.Steps, step)
		}
	}
	s.Shell, p.planned[key] = s.shell(), s
	return s, nil
}

func (s *stageState) shell() []string {
	if len(s.Config.Shell) > 0 {
		return s.Config.Shell
	}
	return []string{"/bin/sh", "-c"}
}

func (s *stageState) command(c instructions.ShellDependantCmdLine) []string {
	if c.PrependShell {
		return append(slices.Clone(s.shell()), strings.Join(c.CmdLine, " "))
	}
	return c.CmdLine
}

// absolute returns a path from the stage's directory.
func (p *planner) absolute(s *stageState, name string) (string, error) {
	if path.IsAbs(name) {
		return path.Clean(name), nil
	}
	return path.Join(s.Config.Dir, name), p.spend(len(s.Config.Dir), 0)
}

// follow lets an instruction change the stage, and fills in step if it changes files.
func (p *planner) follow(s *stageState, c instructions.Command, step *Step) (err error) {
	if c, ok := c.(*instructions.ArgCommand); ok {
		s.env, err = p.declare(s.env, c)
		return err
	}
	if c, ok := c.(instructions.SupportsSingleWordExpansion); ok {
		if err := c.Expand(p.expander(s.env, false)); err != nil {
			return err
		}
	}
	switch c := c.(type) {
	case *instructions.EnvCommand:
		var set []string
		for _, pair := range c.Env {
			set = append(set, pair.String())
		}
		s.env, s.Config.Env = spec.MergeEnv(s.env, set), spec.MergeEnv(s.Config.Env, set)
	case *instructions.UserCommand:
		s.Config.User, s.User = c.User, c.User
	case *instructions.WorkdirCommand:
		s.Config.Dir, err = p.absolute(s, c.Path)
		s.Dir, step.Dirs = s.Config.Dir, &Dirs{Paths: []string{s.Config.Dir}, Owner: s.Config.User}
	case *instructions.VolumeCommand:
		step.Dirs = &Dirs{}
		for _, volume := range c.Volumes {
			step.Dirs.Paths = append(step.Dirs.Paths, path.Join("/", volume))
		}
	case *instructions.ShellCommand:
		s.Config.Shell = c.Shell
	case *instructions.CmdCommand:
		s.Config.Cmd, s.ownCmd, s.HasCommand = s.command(c.ShellDependantCmdLine), true, true
	case *instructions.EntrypointCommand:
		if s.Config.Entrypoint, s.HasCommand = s.command(c.ShellDependantCmdLine), true; !s.ownCmd {
			s.Config.Cmd = nil
		}
		if slices.Equal(s.Config.Entrypoint, []string{""}) {
			s.Config.Entrypoint = nil
		}
	case *instructions.RunCommand:
		step.Run, err = p.run(s, c)
	case *instructions.AddCommand:
		if slices.ContainsFunc(c.SourcePaths, remoteSource.MatchString) {
			return errors.New(remoteAdd + " is not supported")
		}
		if step.Copy, err = p.copy(s, c.SourcesAndDest, c.Chown, c.Chmod); err == nil {
			step.Copy.Unpack = c.Unpack == nil || *c.Unpack
		}
	case *instructions.CopyCommand:
		if step.Copy, err = p.copy(s, c.SourcesAndDest, c.Chown, c.Chmod); err != nil || c.From == "" {
			return err
		}
		from, err := p.stage(p.source(c.From), c.From)
		if err != nil {
			return err
		}
		if step.Copy.From = from.Stage; !slices.Contains(p.order, from.Stage) {
			p.order = append(p.order, from.Stage)
		}
	}
	return err
}

func (p *planner) run(s *stageState, c *instructions.RunCommand) (*Run, error) {
	proxies := slices.DeleteFunc(slices.Clone(p.given), func(arg string) bool {
		name, _, _ := strings.Cut(arg, "=")
		return !slices.Contains(proxyArgs, strings.ToUpper(name))
	})
	r, line := &Run{Env: spec.MergeEnv(proxies, s.env), User: s.Config.User, Dir: s.Config.Dir}, c.ShellDependantCmdLine
	if len(c.Files) == 1 && parser.MustParseHeredoc(c.CmdLine[0]) != nil {
		text := c.Files[0].Data
		if c.Files[0].Chomp {
			text = parser.ChompHeredocContent(text)
		}
		if line.CmdLine = []string{text}; strings.HasPrefix(text, "#!") {
			r.Script = text
		}
	} else if len(c.Files) > 0 { // The shell reads them itself.
		parts := []string{c.CmdLine[0]}
		for _, f := range c.Files {
			parts = append(parts, f.Data+f.Name)
		}
		line.CmdLine = []string{strings.Join(parts, "\n")}
	}
	for _, m := range instructions.GetMounts(c) {
		target, err := p.absolute(s, m.Target)
		if err != nil {
			return nil, err
		}
		dirs := Dirs{Paths: []string{target}, Mode: uint32(*cmp.Or(m.Mode, new(uint64(0o755))))}
		if m.Target == "" || dirs.Paths[0] == "/" {
			return nil, errors.New("a mount needs a target below /")
		} else if m.Type == instructions.MountTypeTmpfs {
			dirs.Mode = 0o1777
		}
		dirs.Owner = fmt.Sprint(*cmp.Or(m.UID, new(uint64)), ":", *cmp.Or(m.GID, new(uint64)))
		r.Empty = append(r.Empty, dirs)
	}
	r.Args = s.command(line)
	return r, checkCommand(r)
}

func checkCommand(r *Run) error {
	if all := strings.Join(slices.Concat(r.Args, r.Env, []string{r.User, r.Dir}), " "); !utf8.ValidString(all) {
		return errors.New("its command or environment is not UTF-8: save the Dockerfile in that")
	}
	return spec.ValidateCommand(r.Args, r.Env)
}

func (p *planner) copy(s *stageState, files instructions.SourcesAndDest, owner, mode string) (_ *Copy, err error) {
	if err := files.ExpandRaw(p.expander(s.env, true)); err != nil {
		return nil, err
	}
	dest := files.DestPath
	c := &Copy{
		Sources: files.SourcePaths, Inline: map[string]string{}, Owner: owner,
		IntoDir: dest == "" || strings.HasSuffix(dest, "/") || path.Base(dest) == ".",
	}
	for _, f := range files.SourceContents {
		c.Inline[path.Base(f.Path)] = f.Data
	}
	if c.Dest, err = p.absolute(s, dest); err != nil {
		return nil, err
	}
	c.Mode, err = parseMode(mode)
	return c, err
}
