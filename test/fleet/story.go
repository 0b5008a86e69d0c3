package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/stet-run/stet/internal/control/lease"
)

// A story is what the logs of a cluster's controllers and emulators have told.
type story struct {
	mu sync.Mutex
	// ended holds when each node's lease ended, and started when the last start of an actor was answered.
	ended   map[string]time.Time
	started time.Time
	// events has the times of each step of the failovers, and lost what each actor has lost, by its pace.
	events map[string][]time.Time
	lost   map[string][]time.Duration
	// leastLeft is the least that was left of a lease at a late renewal.
	leastLeft time.Duration
	// checked counts the heads that emulators have read back, and wrong those that failed.
	checked, wrong int
}

func newStory() *story {
	return &story{ended: map[string]time.Time{}, events: map[string][]time.Time{}, lost: map[string][]time.Duration{}, leastLeft: lease.TTL}
}

func (s *story) read(log io.Reader) error {
	lines := bufio.NewScanner(log)
	for lines.Scan() {
		s.note(lines.Bytes())
	}
	return lines.Err()
}

func (s *story) note(line []byte) {
	var e struct {
		Time                   time.Time
		Msg, Node, Error, Pace string
		State                  lease.State
		Left, Lost             time.Duration
		Stale                  bool
		Heads, Wrong           int
	}
	if json.Unmarshal(line, &e) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	event := ""
	switch e.Msg {
	case "lease":
		if e.State == lease.Ended {
			s.ended[e.Node], event = e.Time, "leases ended"
		}
	case "leading":
		event = "new leaders"
	case "start", "prepare", "drop", "salvage":
		if event = e.Msg + "s answered"; e.Error != "" || e.Stale {
			event = e.Msg + "s failed"
		}
		if e.Msg == "start" && e.Time.After(s.started) {
			s.started = e.Time
		}
	case recoveryMessage:
		s.lost[e.Pace], event = append(s.lost[e.Pace], e.Lost), e.Pace+" ran"
	case checkMessage:
		s.checked, s.wrong = s.checked+e.Heads, s.wrong+e.Wrong
	case lateRenewal:
		if s.leastLeft = min(s.leastLeft, e.Left); e.Left <= 0 {
			event = "workers thawed"
		}
	}
	if event != "" {
		s.events[event] = append(s.events[event], e.Time)
	}
}

// since tabulates what has followed a fault. An idle actor's state has no age, so it loses only the time until it ran.
func (s *story) since(fault time.Time) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	table := fmt.Sprintf("%-17s %6s %5s %5s %5s %5s", "SECONDS", "COUNT", "MIN", "P50", "P99", "MAX")
	row := func(name string, spans []time.Duration) {
		if slices.Sort(spans); len(spans) > 0 {
			table += fmt.Sprintf("\n%-17s %6d", name, len(spans))
			for _, percent := range []int{0, 50, 99, 100} {
				table += fmt.Sprintf(" %5.1f", spans[(len(spans)-1)*percent/100].Seconds())
			}
		}
	}
	for _, event := range slices.Sorted(maps.Keys(s.events)) {
		var spans []time.Duration
		for _, at := range s.events[event] {
			if at.After(fault) {
				spans = append(spans, at.Sub(fault))
			}
		}
		row(event, spans)
	}
	row("typical lost", s.lost[typical.name])
	row("hot lost", s.lost[hot.name])
	return table
}

// tell prints the story of a fault, at a time in Unix seconds, from the logs of many machines.
func tell(at string, logs []string) error {
	seconds, err := strconv.ParseFloat(at, 64)
	if err != nil {
		return err
	}
	s := newStory()
	for _, path := range logs {
		log, err := os.Open(path)
		if err != nil {
			return err
		}
		err = s.read(log)
		if log.Close(); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	fmt.Printf("%s\n%d heads were read back, and %d are wrong\n", s.since(time.UnixMilli(int64(seconds*1000))), s.checked, s.wrong)
	return nil
}
