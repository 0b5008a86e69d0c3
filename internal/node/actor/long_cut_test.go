package actor

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACutShowsInTheStatusOnlyWhileItIsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		in := &saver{parts: &parts{}}
		shown := func() (yes bool) {
			in.updateStatus(func(s *Status) { yes = s.LastError != "" })
			return yes
		}
		over := in.showIfLong(time.Now())
		time.Sleep(time.Second)
		early := shown()
		time.Sleep(time.Minute)
		late := shown()
		if over(); early || !late || shown() {
			t.Errorf("it shows early: %v, late: %v, afterwards: %v", early, late, shown())
		}
	})
}
