package detour

import "testing"

func TestFind(t *testing.T) {
	const number = "\xb8\x62\x00\x00\x00" // MOV EAX, 98
	for name, c := range map[string]struct {
		before, roomy, undo string
		unknown             bool
	}{
		"glibc":                    {roomy: number},
		"with branch tracking":     {before: "\xf3\x0f\x1e\xfa", roomy: "\x48\x8b\x05\x00\x00\x00\x00"},
		"a jump that is there":     {roomy: "\xe9\x00\x00\x00\x00"},
		"musl's getrusage":         {before: "\x48\x83\xec\x08\x48\x63\xff", roomy: number, undo: "\x48\x83\xc4\x08"},
		"musl's clock_gettime":     {before: "\x55\x48\x89\xf5\x53\x89\xfb\x48\x83\xec\x08", roomy: number, undo: "\x48\x83\xc4\x08\x5b\x5d"},
		"a vDSO that aligns":       {before: "\x55\x48\x89\xe5\x41\x57\x53\x48\x63\xdf\x48\x83\xe4\xf0\x48\x83\xec\x10\x83\xfb\x0f", roomy: "\x0f\x87\xcc\x00\x00\x00", undo: "\x48\x83\xc4\x10\x48\x8d\x65\xf0\x5b\x41\x5f\x5d"},
		"a vDSO that spills":       {before: "\x55\x49\x89\xf1\x48\x89\xe5\x48\x83\xec\x50\x48\x89\x5d\xd8\x48\x89\xcb", roomy: number, undo: "\x48\x8b\x5d\xd8\x48\x83\xc4\x50\x5d"},
		"a spill without a frame":  {before: "\x48\x89\x5d\xd8", roomy: number, unknown: true},
		"a spill's frame is lost":  {before: "\x55\x48\x89\xe5\x48\x89\x5d\xd8\x48\x89\xf5", roomy: number, unknown: true},
		"an argument is lost":      {before: "\x48\x89\xf7", roomy: number, unknown: true},
		"a saved register is lost": {before: "\x89\xfb", roomy: number, unknown: true},
		"aligned without a frame":  {before: "\x48\x83\xe4\xf0", roomy: number, unknown: true},
		"the frame is lost":        {before: "\x55\x48\x89\xe5\x48\x83\xe4\xf0\x48\x89\xf5", roomy: number, unknown: true},
		"a check comes before":     {before: "\x83\xff\x17\x77\x62", roomy: number},
		"a loop comes before":      {before: "\x85\xff\x75\xfc", roomy: number, unknown: true},
		"cut off":                  {roomy: number[:4], unknown: true},
	} {
		at, undo, ok := Find([]byte(c.before + c.roomy))
		if ok == c.unknown || ok && (at != len(c.before) || string(undo) != c.undo) {
			t.Errorf("%s: got %d, %x, %t", name, at, undo, ok)
		}
	}
}
