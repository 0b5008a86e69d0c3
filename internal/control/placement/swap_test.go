package placement

import "testing"

func TestColdPagesNeedSwapOrElseMemory(t *testing.T) {
	s := fleetOf(0, 90, 90)
	swapping, waiting := s.nodes["1"], need{memory: 2 << 30, cold: 20 << 30}
	swapping.SwapFree = 30 << 30
	for range 20 {
		if n, err := s.place(waiting); n != swapping {
			t.Fatalf("it goes to %v, %v", n, err)
		}
	}
	swapping.expect(&Command{memory: swapping.memoryFor(waiting), swap: swapping.swapFor(waiting.cold)}, 1)
	if n, err := s.place(waiting); err == nil {
		t.Errorf("a second goes to %s, before the first has arrived", n.Name)
	}
	if _, err := s.place(need{memory: 2 << 30, cold: 5 << 30}); err != nil {
		t.Errorf("a smaller one fits without swap: %v", err)
	}
}
