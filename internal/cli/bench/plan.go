// Package bench measures a local cluster with the agents of package workloads.
// Every figure is taken from outside, as a client or the agent itself sees it,
// and a run fails if any agent finds its state wrong.
package bench

import (
	"fmt"
	"slices"

	"github.com/stet-run/stet/test/workloads"
)

// A Pace is how fast an agent changes its state.
type Pace string

// The paces of the design.
const (
	Idle    Pace = "idle"
	Typical Pace = "typical"
	Hot     Pace = "hot"
	// Ticking is idle, and writes no file.
	Ticking Pace = "ticking"
	// Bursting is idle for most of a minute, and then writes gigabytes in seconds, with new processes and files.
	Bursting Pace = "bursting"
)

// The paces' rates and a node's bandwidth are stated for agents of the full size.
const fullMemoryMiB, fullFilesMiB = 1024, 5120

// typicalRestMs is the rest between the turns of a typical agent that shares its worker.
const typicalRestMs = 2

// A Member is one agent of a group.
type Member struct {
	Language workloads.Language
	Pace     Pace
	Load     workloads.Load
}

// A Group is agents that share one worker and are measured together.
type Group struct {
	Name    string
	Members []Member
}

// Size is the memory and files of each agent, in MiB.
type Size struct{ MemoryMiB, FilesMiB int }

// Scale returns the factor that rates and bandwidth take for agents of this size.
func (s Size) Scale() float64 { return min(1, float64(s.MemoryMiB)/fullMemoryMiB) }

func member(language workloads.Language, pace Pace, size Size) (Member, error) {
	load := workloads.Load{MemoryMiB: size.MemoryMiB, FilesMiB: size.FilesMiB}
	switch pace {
	case Idle, Ticking:
		load.SleepMs, load.Silent = 100, pace == Ticking
	case Typical:
		load.RateMiB = 5 * size.Scale()
	case Hot:
		load.RateMiB, load.Dense = 300*size.Scale(), true
	default:
		return Member{}, fmt.Errorf("no pace %q: use ticking, idle, typical or hot", pace)
	}
	return Member{language, pace, load}, nil
}

// Solo returns a group for each language at each pace. Its one agent never rests unless it is idle.
func Solo(languages []workloads.Language, paces []string, size Size) (groups []Group, err error) {
	for _, language := range languages {
		for _, pace := range paces {
			m, err := member(language, Pace(pace), size)
			if err != nil {
				return nil, err
			}
			groups = append(groups, Group{language.Name, []Member{m}})
		}
	}
	return groups, nil
}

// Alike returns a group of agents that all have one pace.
func Alike(languages []workloads.Language, count int, pace string, size Size) (Group, error) {
	g := Group{Name: "worker"}
	for i := range count {
		m, err := member(languages[i%len(languages)], Pace(pace), size)
		if err != nil {
			return Group{}, err
		}
		g.Members = append(g.Members, m)
	}
	return g, nil
}

// Node returns a worker's worth of agents: 4% hot, 36% typical and the rest idle.
// Typical ones rest between turns, so that the worker has cores for them all.
func Node(languages []workloads.Language, count int, size Size) (Group, error) {
	g := Group{Name: "worker"}
	for i := range count {
		pace := Idle
		if i*100 < count*4 {
			pace = Hot
		} else if i*100 < count*40 {
			pace = Typical
		}
		m, err := member(languages[i%len(languages)], pace, size)
		if err != nil {
			return Group{}, err
		}
		if pace == Typical {
			m.Load.SleepMs = typicalRestMs
		}
		g.Members = append(g.Members, m)
	}
	return g, nil
}

// WithoutHot returns the group of [Node] in every language, with typical agents in place of its hot ones.
func WithoutHot(count int, size Size) Group {
	g, _ := Node(workloads.Languages, count, size) // Its paces exist.
	for i, m := range g.Members {
		if m.Pace == Hot {
			g.Members[i], _ = member(m.Language, Typical, size)
			g.Members[i].Load.SleepMs = typicalRestMs
		}
	}
	return g
}

// ReferenceActors is how many agents the reference worker has.
const ReferenceActors = 75

// Reference returns the group of [Node] with the full size of memory. Its hot agents have the full size of files, and so have
// as many typical ones, which take turns with them at being hot. The others have filesMiB. Every second idle agent only ticks.
func Reference(languages []workloads.Language, count, filesMiB int) (Group, error) {
	g, err := Node(languages, count, Size{fullMemoryMiB, filesMiB})
	hot, idle := 0, 0
	for i := range g.Members {
		m := &g.Members[i]
		if m.Pace == Hot {
			hot++
		}
		switch {
		case i < 2*hot:
			m.Load.FilesMiB, m.Load.Dense = fullFilesMiB, true
			if m.Language.Name == "shell" { // It cannot reach the hot rate.
				m.Language = languages[0]
			}
		case m.Pace == Idle:
			// The extra step gives each language both kinds.
			if idle++; (idle+i/len(languages))%2 == 0 {
				m.Pace, m.Load.Silent = Ticking, true
			}
		}
	}
	return g, err
}

// Scattered returns the group of [Node] with the full size of memory, to be dealt out to many workers.
// Its hot agents have hotFilesMiB, and the others filesMiB. Every second idle agent only ticks.
func Scattered(languages []workloads.Language, count, filesMiB, hotFilesMiB int) (Group, error) {
	g, err := Reference(languages, count, filesMiB)
	for i := range g.Members {
		m := &g.Members[i]
		if m.Load.FilesMiB, m.Load.Dense = filesMiB, m.Pace == Hot; m.Pace == Hot {
			m.Load.FilesMiB = hotFilesMiB
		}
	}
	return g, err
}

// WithBursts returns the group with count bursting agents more. Each has mib of memory, and writes as much again
// to new memory and to new files in a burst. They alternate with the first members, which are the hot ones.
func (g Group) WithBursts(count, mib int) Group {
	m := Member{workloads.Languages[0], Bursting, workloads.Load{MemoryMiB: mib, FilesMiB: 1 + mib/8, SleepMs: 100, Dense: true, BurstMiB: mib}}
	g.Members = slices.Clone(g.Members)
	for i := range count {
		g.Members = slices.Insert(g.Members, min(2*i+1, len(g.Members)), m)
	}
	return g
}

// Only returns the group without the agents of other paces. One that only ticks is idle too.
// An agent that is to take turns at being hot goes with the hot ones.
func (g Group) Only(paces []string) Group {
	g.Members = slices.DeleteFunc(slices.Clone(g.Members), func(m Member) bool {
		pace := m.Pace
		if m.Load.Dense {
			pace = Hot
		} else if pace == Ticking {
			pace = Idle
		}
		return !slices.Contains(paces, string(pace))
	})
	return g
}
