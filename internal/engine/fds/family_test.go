package fds

import (
	"testing"

	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/stet-run/stet/internal/base/pidns"
)

// Between cuts numbers are reopened and duplicated, so that the last cut's ranks mislead.
func TestGroupFindsSharedDescriptions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fds := make([]int, rapid.IntRange(1, 4*largeFamily).Draw(t, "count"))
		model := map[int]int{} // descriptor to description
		made := 0
		open := func() int {
			fd, err := unix.Open("/dev/null", unix.O_RDONLY|unix.O_CLOEXEC, 0)
			if err != nil {
				t.Fatal(err)
			}
			made++
			model[fd] = made
			return fd
		}
		for i := range fds {
			fds[i] = open()
		}
		defer closeAll(fds)
		tracker := &Tracker{}
		for range 3 {
			for range rapid.IntRange(0, len(fds)).Draw(t, "changes") {
				to, from := rapid.SampledFrom(fds).Draw(t, "to"), rapid.SampledFrom(fds).Draw(t, "from")
				if from == to || rapid.Bool().Draw(t, "reopen") {
					from = open()
					defer unix.Close(from)
				}
				if err := unix.Dup3(from, to, unix.O_CLOEXEC); err != nil {
					t.Fatal(err)
				}
				model[to] = model[from]
			}
			var slots []*slot
			for _, fd := range fds {
				slots = append(slots, &slot{tid: pidns.Self(), fd: fd})
			}
			c := capture{Tracker: tracker}
			if err := c.group(slots); err != nil {
				t.Fatal(err)
			}
			found := map[int]*description{}
			for _, s := range slots {
				if d, ok := found[model[s.fd]]; ok && d != s.desc || model[s.desc.slot.fd] != model[s.fd] {
					t.Fatalf("descriptor %d has the wrong description", s.fd)
				}
				found[model[s.fd]] = s.desc
			}
			if len(c.descs) != len(found) {
				t.Fatalf("numbered %d descriptions of %d", len(c.descs), len(found))
			}
		}
	})
}
