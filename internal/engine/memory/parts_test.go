package memory

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/page"
	"github.com/stet-run/stet/internal/engine/detour"
	"github.com/stet-run/stet/internal/engine/tracee"
)

func parse(t *testing.T, lines ...string) []vma {
	t.Helper()
	vmas, err := parseMaps([]byte(strings.Join(lines, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return vmas
}

func TestParseMaps(t *testing.T) {
	const rw = unix.PROT_READ | unix.PROT_WRITE
	var got []Mapping
	for _, v := range parse(t,
		"1000-2000 r-xp 00003000 fe:00 12      /a file [stack] (deleted)",
		"2000-3000 rw-p 00000000 00:00 0 ",
		"2000-4000 rw-p 00000000 00:00 0       [heap]",
		"4000-5000 ---p 00000000 00:00 0       [anon:a: b]",
		"ProtectionKey:         2",
		"VmFlags: mr mw me dc nr ",
		"5000-6000 rw-s 00001000 00:01 7       [anon_shmem:c]",
		"6000-7000 r--p 00000000 00:00 0       [vvar]",
		"ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0   [vsyscall]",
	) {
		got = append(got, v.Mapping)
	}
	want := []Mapping{
		{Start: 0x1000, End: 0x2000, Kind: PrivateFile, Prot: unix.PROT_READ | unix.PROT_EXEC, Offset: 0x3000},
		{Start: 0x2000, End: 0x4000, Prot: rw},
		{Start: 0x4000, End: 0x5000, Name: "a: b", Flags: MayWrite | DontFork | NoReserve},
		{Start: 0x5000, End: 0x6000, Kind: SharedFile, Prot: rw, Offset: 0x1000, Name: "c"},
		{Start: 0x6000, End: 0x7000, Kind: Special, Prot: unix.PROT_READ, Name: "[vvar]"},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
	if _, err := parseMaps([]byte("1000 nonsense\n")); err == nil {
		t.Error("a malformed line was accepted")
	}
}

func TestBatchesCoverEachPageOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pages page.Ranges
		for pair := range slices.Chunk(slices.Sorted(slices.Values(rapid.SliceOf(rapid.Uint64Range(0, 500)).Draw(t, "bounds"))), 2) {
			pages = pages.Append(page.Range{Start: pair[0] * page.Size, End: pair[len(pair)-1] * page.Size})
		}
		size := rapid.Uint64Range(1, 64).Draw(t, "size") * page.Size
		var all page.Ranges
		var sum uint64
		for batch := range pages.Batches(size) {
			if batch.Len() == 0 || batch.Len() > size {
				t.Fatalf("a batch of %d bytes", batch.Len())
			}
			all, sum = all.Union(batch), sum+batch.Len()
		}
		if !slices.Equal(all, pages) || sum != pages.Len() {
			t.Fatalf("batches cover %v in %d bytes", all, sum)
		}
	})
}

func TestRedirectNamesAMissingFunction(t *testing.T) {
	own, err := tracee.VDSO()
	if err != nil {
		t.Fatal(err)
	}
	offsets, err := functions(own)
	if err != nil {
		t.Fatal(err)
	}
	const from, to = 0x7000_0000, 0x1000_0000
	patched, _, err := redirect(own, from, own, to)
	if err != nil {
		t.Fatal(err)
	}
	// leaving returns the offset of the code by which a function leaves, once it has undone its beginning.
	leaving := func(patched []byte, name string) uint64 {
		at, undo, known := detour.Find(own[offsets[name]:])
		site := offsets[name] + uint64(at)
		if !known {
			return site
		}
		stub := detour.Target(patched[site:], site)
		if patched[site] != detour.Jump || !bytes.Equal(patched[offsets[name]:site], own[offsets[name]:site]) || !bytes.HasPrefix(patched[stub:], undo) {
			t.Fatalf("%s begins with % x", name, patched[offsets[name]:site+detour.JumpSize])
		}
		return stub + uint64(len(undo))
	}
	if at := leaving(patched, "__vdso_time"); patched[at] != detour.Jump || detour.Target(patched[at:], from+at) != to+offsets["__vdso_time"] {
		t.Errorf("time leaves by % x", patched[at:][:detour.JumpSize])
	}
	other := bytes.ReplaceAll(own, []byte("getcpu"), []byte("getgpu"))
	if _, _, err := redirect(other, from, own, to); err == nil || !strings.Contains(err.Error(), "getgpu") {
		t.Errorf("a vDSO without an unknown function gives %v", err)
	}
	call := []byte{0xb8, 0x35, 1, 0, 0, 0x0f, 0x05, 0xc3}
	if patched, _, err := redirect(own, from, other, to); err != nil || !bytes.HasPrefix(patched[leaving(patched, "__vdso_getcpu"):], call) {
		t.Errorf("a vDSO without getcpu gives no system call in its place: %v", err)
	}
	older := bytes.ReplaceAll(own, []byte("futex_robust_list"), []byte("futex_absent_list"))
	if _, _, err := redirect(own, from, older, to); err != nil {
		t.Errorf("a vDSO that cannot unlock robust futexes gives %v", err)
	}
}

func TestOnlyKernelsWithSoundTrackingAreAccepted(t *testing.T) {
	for release, sound := range map[string]bool{"6.8.0-51-generic": false, "5.15.0": false, "6.12.1+deb13": true, "7.0-rc1": true, "new": false} {
		if err := checkRelease(release); (err == nil) != sound {
			t.Errorf("%s gives %v", release, err)
		}
	}
	if err := CheckKernel(); err != nil {
		t.Error(err)
	}
}
