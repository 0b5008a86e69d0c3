package programs

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// A program is one actor of the suite and its tally.
type program struct {
	cluster   *localtest.Cluster
	name, dir string
	visitors  *visitors

	acknowledged   uint64
	failed         bool
	restores, laps int
	presser        int // the pid of press.py
	saved, refused uint64
	pauses         map[uint64]time.Duration // By generation.
	refusals       []string
}

type status struct {
	localtest.Actor
	Usage struct {
		Checkpoints uint64
		Failed      uint64 `json:"failed_checkpoints"`
	}
}

func (p *program) decode(v any, verb string) error {
	out, err := p.cluster.Try(verb, p.name, "--output=json")
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(out), v)
}

// await polls until done holds, and gives up early if the actor has exited.
func (p *program) await(what string, done func(status) bool) (s status, err error) {
	for began := time.Now(); time.Since(began) < localtest.Patience; time.Sleep(500 * time.Millisecond) {
		s = status{}
		if err = p.decode(&s, "inspect"); err != nil {
			continue
		}
		if done(s) {
			return s, nil
		}
		if s.ExitCode != nil {
			return s, fmt.Errorf("exited with code %d before %s", *s.ExitCode, what)
		}
	}
	return s, errors.Join(fmt.Errorf("gave up waiting for %s: %+v", what, s), err)
}

func (p *program) start(node string) error {
	_, err := p.cluster.Try(slices.Concat([]string{"run", "--name", p.name, "--node", node, "--copy", p.dir, "--interval", interval.String()},
		limits(), []string{"--port", strconv.Itoa(publishedPort), "--"}, strings.Fields(*under), []string{"bash", "main.sh"})...)
	if err != nil {
		return err
	}
	s, err := p.await("its URL", func(s status) bool { return s.URLs[publishedPort] != "" })
	if err == nil {
		p.visitors = visit(p.dir, s.URLs[publishedPort])
	}
	return err
}

var lapLine = regexp.MustCompile(`(?m)^lap (\d+)$`)

// countLaps reads the log, in which every lap must appear once and in order.
func (p *program) countLaps() error {
	log, err := p.cluster.Try("logs", p.name)
	laps := lapLine.FindAllStringSubmatch(log, -1)
	for i, lap := range laps {
		if lap[1] != strconv.Itoa(i+1) {
			return fmt.Errorf("the log has lap %s in the place of lap %d", lap[1], i+1)
		}
	}
	if err == nil {
		p.laps = len(laps)
	}
	return err
}

// advance waits for the end of the lap that is under way, and for visitors to be served.
func (p *program) advance() error {
	if _, err := p.await("its log", func(status) bool { return p.countLaps() == nil }); err != nil {
		return errors.Join(err, p.countLaps())
	}
	before, served := p.laps, p.visitors.mark()
	_, err := p.await("a lap", func(status) bool { return p.countLaps() == nil && p.laps > before && served() })
	return errors.Join(err, p.visitors.wrong())
}

func (p *program) checkpoint() error {
	var result struct{ Generation uint64 }
	err := p.decode(&result, "checkpoint")
	p.acknowledged = result.Generation
	return err
}

func (p *program) move(node string) error {
	if err := p.account(); err != nil {
		return err
	}
	_, err := p.cluster.Try("move", p.name, "--to", node)
	return err
}

var commitEvent = regexp.MustCompile(`^generation (\d+): paused ([^,]+),`)

// account adds the present instance's checkpoints to the tally. It is called once for each.
func (p *program) account() error {
	var s status
	var events []struct{ Kind, Message string }
	if err := errors.Join(p.decode(&s, "inspect"), p.decode(&events, "events")); err != nil {
		return err
	}
	p.saved, p.refused = p.saved+s.Usage.Checkpoints, p.refused+s.Usage.Failed
	for _, e := range events {
		if e.Kind == "refusal" && !slices.Contains(p.refusals, e.Message) {
			p.refusals = append(p.refusals, e.Message)
		}
		if m := commitEvent.FindStringSubmatch(e.Message); m != nil {
			generation, err := strconv.ParseUint(m[1], 10, 64)
			if err == nil {
				p.pauses[generation], err = time.ParseDuration(m[2])
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *program) awaitRestore(node string) error {
	s, err := p.await("the restore", func(s status) bool { return s.State == "running" && s.Node == node })
	if err != nil {
		return err
	}
	if s.RestoredFrom < p.acknowledged {
		return fmt.Errorf("restored from generation %d, though %d was acknowledged", s.RestoredFrom, p.acknowledged)
	}
	p.restores++
	return nil
}

// finish has the program make its last checks.
func (p *program) finish() error {
	p.visitors.stop()
	// The actor may end before the command has been answered.
	_, asked := p.cluster.Try("exec", p.name, "--", "touch", "/app/stop")
	s, err := p.await("its exit", func(s status) bool { return s.ExitCode != nil })
	if err != nil {
		return errors.Join(err, asked)
	}
	if *s.ExitCode != 0 {
		return fmt.Errorf("exited with code %d", *s.ExitCode)
	}
	return errors.Join(p.countLaps(), p.visitors.wrong())
}

// abandon removes the actor, and returns what may explain its failure.
func (p *program) abandon() string {
	p.visitors.stop()
	var b strings.Builder
	for _, args := range [][]string{{"events", p.name}, {"logs", p.name}, {"exec", p.name, "--", "ps", "-eo", "pid,ppid,stat,wchan:20,args"}, {"rm", p.name}} {
		out, err := p.cluster.Try(args...)
		lines := strings.SplitAfter(out, "\n")
		b.WriteString(strings.Join(lines[max(0, len(lines)-25):], ""))
		if err != nil {
			fmt.Fprintln(&b, err)
		}
	}
	return b.String()
}
