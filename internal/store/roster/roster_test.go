package roster

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func founded(groups int) *Roster {
	return Found(1, []Member{{Name: "n1", ID: 1}, {Name: "n2", ID: 2}, {Name: "n3", ID: 3}}, groups)
}

// change adds a node, wipes one or has one leave.
func change(t *rapid.T, r *Roster) *Roster {
	m := rapid.SampledFrom(r.Members).Draw(t, "member")
	switch fresh := NodeID(10 + r.Version); rapid.SampledFrom([]string{"add", "wipe", "leave"}).Draw(t, "change") {
	case "add":
		m = Member{Name: fmt.Sprint("n", fresh), ID: fresh}
	case "wipe":
		m.ID = fresh
	case "leave":
		m.Leaving = true
	}
	next, err := r.With(m)
	if err != nil {
		return r
	}
	return next
}

func TestPlacementIsEvenAndMovesLittle(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := founded(rapid.IntRange(1, 40).Draw(t, "groups"))
		for range 12 {
			next := change(t, r)
			load, moved := map[string]int{}, 0
			for _, m := range active(next.Members) {
				load[m.Name] = 0
			}
			nodes := len(load)
			for g, holders := range next.Placement {
				if len(slices.Compact(slices.Sorted(slices.Values(holders)))) != Copies {
					t.Fatalf("group %d is on %v", g, holders)
				}
				for _, name := range holders {
					load[name]++
					if !slices.Contains(r.Placement[g], name) {
						moved++
					}
				}
			}
			loads := slices.Collect(maps.Values(load))
			if len(load) != nodes || slices.Max(loads)-slices.Min(loads) > 1 || moved > 2*slices.Max(loads) {
				t.Fatalf("loads are %v after %d moves", load, moved)
			}
			r = next
		}
	})
}

// However far the replacement has got, the other two nodes are a quorum if it is wiped again.
func TestSecondWipeOfOneNodeLeavesAQuorum(t *testing.T) {
	r, _ := founded(1).With(Member{Name: "n3", ID: 4})
	seat := func(node NodeID, voter bool) Seat { return Seat{ReplicaID(node, 0), voter, true, true} }
	seats := []Seat{seat(1, true), seat(2, true), seat(3, true), seat(4, false)}
	alive := func(node NodeID) bool { return node != 3 }
	if step := r.Steer(0, seats[0].Replica, seats, alive); step != (Step{Action: Remove, Replica: seats[2].Replica}) {
		t.Errorf("with the wiped replica still a voter: %+v", step)
	}
	seats = slices.Delete(seats, 2, 3)
	if step := r.Steer(0, seats[0].Replica, seats, alive); step != (Step{Action: Promote, Replica: seats[2].Replica}) {
		t.Errorf("without it: %+v", step)
	}
}

// A group is steered while members change and replicas catch up, in any order.
func TestSteeringIsSafeAndArrives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := founded(4)
		var seats []Seat
		for _, node := range r.Holders(0) {
			seats = append(seats, Seat{ReplicaID(node, 0), true, true, true})
		}
		leader, serial := seats[0].Replica, uint64(0)
		alive := func(node NodeID) bool { return r.Former[node] == 0 }
		steer := func() Action {
			step := r.Steer(0, leader, seats, alive)
			i := slices.IndexFunc(seats, func(s Seat) bool { return s.Replica == step.Replica })
			switch step.Action {
			case Rest:
				return Rest
			case Lead:
				leader = step.Replica
				return Lead
			case Add:
				serial++
				seats = append(seats, Seat{Replica: ReplicaID(step.Node, serial)})
			case Promote:
				if seats[i].Voter = true; !seats[i].Current {
					t.Fatal("a replica without the log got a vote")
				}
			case Remove:
				gone := seats[i]
				seats = slices.Delete(seats, i, i+1)
				safe := slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return !s.Voter || !s.Whole && alive(NodeOf(gone.Replica)) })
				need := map[bool]int{true: Copies, false: Copies - 1}[alive(NodeOf(gone.Replica))]
				if gone.Replica == leader || gone.Voter && len(safe) < need {
					t.Fatalf("removed %+v and left %+v", gone, seats)
				}
			}
			for i := range seats {
				seats[i].Whole = false
			}
			return step.Action
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) { r = change(t, r) },
			"steer":  func(*rapid.T) { steer() },
			"catch up": func(t *rapid.T) {
				s := &seats[rapid.IntRange(0, len(seats)-1).Draw(t, "seat")]
				s.Current, s.Whole = true, s.Current
			},
		})
		for steps, action := 0, Add; action != Rest; steps++ {
			for i := range seats {
				seats[i].Current, seats[i].Whole = true, true
			}
			if action = steer(); steps > 100 {
				t.Fatal("the group never rests")
			}
		}
		var nodes []NodeID
		for _, s := range seats {
			nodes = append(nodes, NodeOf(s.Replica))
		}
		want := r.Holders(0)
		if NodeOf(leader) != want[0] || !slices.Equal(slices.Sorted(slices.Values(nodes)), slices.Sorted(slices.Values(want))) {
			t.Fatalf("rests on %v under %d, want %v", nodes, NodeOf(leader), want)
		}
	})
}

func TestPlacementSpreadsOverZones(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := founded(rapid.IntRange(1, 40).Draw(t, "groups"))
		for range 16 {
			r = change(t, r)
			m := rapid.SampledFrom(r.Members).Draw(t, "member")
			m.Zone = rapid.SampledFrom([]string{"a", "b", "c", "d"}).Draw(t, "zone")
			r, _ = r.With(m)
			zoneOf, load, zones := map[string]string{}, map[string]int{}, map[string][]string{}
			for _, m := range active(r.Members) {
				zone := cmp.Or(m.Zone, m.Name)
				zoneOf[m.Name], zones[zone] = zone, append(zones[zone], m.Name)
			}
			for g, holders := range r.Placement {
				names, used := map[string]bool{}, map[string]bool{}
				for _, name := range holders {
					names[name], used[zoneOf[name]] = true, true
					load[name]++
				}
				if len(names) != Copies || used[""] || len(used) != min(Copies, len(zones)) {
					t.Fatalf("group %d is on %v of %v", g, holders, zones)
				}
			}
			byLoad := func(a, b string) int { return load[a] - load[b] }
			for zone, names := range zones {
				if load[slices.MaxFunc(names, byLoad)]-load[slices.MinFunc(names, byLoad)] > 1 {
					t.Fatalf("zone %s has %v, with loads %v", zone, names, load)
				}
			}
		}
	})
}

// Founders of different versions must agree.
func TestFirstPlacementIsThatOfTheFirstRelease(t *testing.T) {
	var founders []Member
	for i := range 5 {
		founders = append(founders, Member{Name: fmt.Sprint(i), ID: NodeID(i + 1)})
	}
	const want = "[[0 1 2] [3 4 0] [1 2 3] [4 0 1] [2 3 4] [0 1 2] [3 4 0] [1 2 3]]"
	if got := fmt.Sprint(Found(1, founders, 8).Placement); got != want {
		t.Errorf("got %s", got)
	}
}

// However far a newcomer has got beside a dead node, the two sound nodes are a quorum without it.
func TestNoFourthVoterBesideADeadOne(t *testing.T) {
	const dead = 3
	alive := func(node NodeID) bool { return node != dead }
	joined, _ := founded(24).With(Member{Name: "n4", ID: 4})
	left, _ := joined.With(Member{Name: "n3", ID: dead, Leaving: true})
	for g := range joined.Placement {
		var seats []Seat
		for node := NodeID(1); node <= dead; node++ {
			seats = append(seats, Seat{ReplicaID(node, 0), true, alive(node), alive(node)})
		}
		leader := seats[0].Replica
		for _, r := range []*Roster{joined, left} {
			for range 10 {
				step := r.Steer(g, leader, seats, alive)
				i := slices.IndexFunc(seats, func(s Seat) bool { return s.Replica == step.Replica })
				switch step.Action {
				case Rest:
				case Lead:
					leader = step.Replica
				case Add:
					seats = append(seats, Seat{ReplicaID(step.Node, 1), false, true, true})
				case Promote:
					seats[i].Voter = true
				case Remove:
					seats = slices.Delete(seats, i, i+1)
				}
				voters := slices.DeleteFunc(slices.Clone(seats), func(s Seat) bool { return !s.Voter })
				old := slices.DeleteFunc(slices.Clone(voters), func(s Seat) bool { return NodeOf(s.Replica) >= dead })
				if 2*len(old) <= len(voters) {
					t.Fatalf("group %d needs the newcomer after %+v: %+v", g, step, seats)
				}
			}
		}
		if len(seats) != Copies || slices.ContainsFunc(seats, func(s Seat) bool { return !s.Voter || !s.Current }) {
			t.Errorf("group %d rests on %+v", g, seats)
		}
	}
}
