package programs

import (
	"fmt"
	"strconv"
	"strings"
)

const pressSession = "press"

// limits returns the flags of an actor that will be pressed.
func limits() []string {
	if *pressure == 0 {
		return nil
	}
	const disk = "768MiB" // The worker's must hold them all when they are full.
	return []string{"--memory", fmt.Sprint(*pressure, "MiB"), "--disk", disk}
}

// press leaves the program stopped, and with nothing to spare: see testdata/press.py.
func (p *program) press() error {
	round := strconv.Itoa(p.restores)
	if _, err := p.cluster.Try("exec", "-d", "--session", pressSession, p.name, "--", "python3", "press.py", strconv.Itoa(*pressure<<20), round); err != nil {
		return err
	}
	var said string
	_, err := p.await("the pressure", func(status) bool {
		log, _ := p.cluster.Try("logs", p.name)
		_, said, _ = strings.Cut(log, "\npressed "+round+" ")
		return said != "" || strings.Contains(log, `press.py", line`)
	})
	if err == nil {
		_, err = fmt.Sscan(said, &p.presser)
	}
	return err
}

// relieve undoes press.
func (p *program) relieve() error {
	if _, err := p.cluster.Try("exec", p.name, "--", "sh", "-c", fmt.Sprint("kill -USR1 ", p.presser)); err != nil {
		return err
	}
	if _, err := p.cluster.Try("exec", "--session", pressSession, p.name); err != nil { // It fails if that did.
		return err
	}
	_, err := p.cluster.Try("command", "rm", p.name, pressSession)
	return err
}
