package placement

import "testing"

func TestAMoveWaitsOutABlipOfItsOnlyTarget(t *testing.T) {
	for _, returns := range []bool{true, false} {
		f := newSlotFleet(t, 2)
		a := f.create("")
		a.Phase = Running
		target := f.nodes["w0"]
		if target == a.at.node {
			target = f.nodes["w1"]
		}
		target.current.silent = true
		r := f.Move(a.ID, "")
		if f.steer(a); r.done || r.sent {
			t.Fatalf("during the blip: %+v", r)
		}
		if target.current.silent = !returns; !returns {
			f.now += patience
			a.at.heard = f.now
		}
		if f.steer(a); r.sent != returns || (r.err == nil) != returns {
			t.Fatalf("the target returns: %v, and the move is %+v", returns, r)
		}
	}
}

func TestNewActorsLeaveTheReserveToFailovers(t *testing.T) {
	f := newSlotFleet(t, 1)
	n := f.nodeList[0]
	n.MemoryFree = n.Memory * 3 / 10
	if _, err := f.Room(f.now, ""); err != nil {
		t.Errorf("by default: %v", err)
	}
	f.reserve = 35
	if _, err := f.Room(f.now, ""); err == nil {
		t.Error("a new actor is given the reserve")
	}
	if _, err := f.place(need{memory: n.Memory / 4}); err != nil {
		t.Errorf("a failover: %v", err)
	}
}
