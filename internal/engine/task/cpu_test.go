package task

import (
	"bytes"
	"slices"
	"testing"
)

// Two vendors' layouts: the second has a gap where retired components were.
var (
	packed = layout{2: {576, 256}, 5: {832, 64}, 9: {2432, 8}}
	gapped = layout{2: {576, 256}, 5: {1088, 64}, 9: {2688, 8}}
)

func TestRegistersMoveBetweenLayouts(t *testing.T) {
	from, to := make([]byte, 2440), make([]byte, 2696)
	for i := range from {
		from[i] = byte(i*7 + i>>8)
	}
	le.PutUint64(from[inUseOffset:], 1<<5|1<<9)
	saved := packed.split(from)
	if err := gapped.join(to, saved); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(to[32:legacySize], from[32:legacySize]) || !bytes.Equal(to[1088:][:64], from[832:][:64]) || !bytes.Equal(to[2688:], from[2432:]) {
		t.Error("a component in use is not at its new offset")
	}
	if inUse := le.Uint64(to[inUseOffset:]); inUse != legacyBits|1<<5|1<<9 || !isZero(to[576:][:256]) {
		t.Errorf("components in use: %#b", inUse)
	}
	if err := (layout{2: {576, 256}}).join(to, saved); err == nil {
		t.Error("registers went to a processor that lacks them")
	}
}

func TestMissingNamesWhatTheTargetLacks(t *testing.T) {
	need := Features{Flags: []string{"avx", "avx512f"}, Layout: map[int]uint32{2: 576, 9: 2432}}
	have := Features{Flags: []string{"avx", "sha_ni"}, Layout: map[int]uint32{2: 576, 9: 2688, 17: 2752}}
	if got, want := need.Missing(have), []string{"avx512f", "register component 9 at offset 2432"}; !slices.Equal(got, want) {
		t.Errorf("missing %q, want %q", got, want)
	}
	if local := LocalCPU(); !slices.Contains(local.Flags, "xsave") || len(local.Missing(local)) > 0 {
		t.Errorf("this machine: %+v", local)
	}
}

func TestMissingNamesWhatAnotherVDSOLacks(t *testing.T) {
	newer, older := Features{VDSO: []string{"__vdso_new"}, Build: "b"}, Features{Build: "a"}
	for _, c := range []struct {
		need, have Features
		want       []string
	}{
		{older, newer, nil},
		{newer, older, []string{"__vdso_new"}},
		{newer, Features{}, nil},
	} {
		if got := c.need.Missing(c.have); !slices.Equal(got, c.want) {
			t.Errorf("%+v on %+v: missing %q, want %q", c.need, c.have, got, c.want)
		}
	}
}

func TestASuccessorWithoutMPXLacksNothing(t *testing.T) {
	older := Features{Flags: []string{"avx2", "sse4_2"}, Layout: map[int]uint32{2: 576, 3: 960, 4: 1024, 9: 2688}}
	newer := Features{Flags: older.Flags, Layout: map[int]uint32{2: 576, 9: 2688}}
	if missing := older.Missing(newer); len(missing) > 0 || older.Kind() != newer.Kind() {
		t.Errorf("%s lacks %q of %s", newer.Kind(), missing, older.Kind())
	}
	if newer.Layout[9] = 2432; older.Kind() == newer.Kind() || newer.Kind()[:3] != "v3-" || len(newer.Kind()) != 9 {
		t.Errorf("two layouts have the kinds %s and %s", older.Kind(), newer.Kind())
	}
}
