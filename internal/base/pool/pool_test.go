package pool

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPoolKeepsOnlyWhatIsInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pool[int]
		spare, busy := p.Get(), p.Get()
		p.Put(spare)
		for range 30 {
			p.Put(busy)
			time.Sleep(time.Second)
			if p.Get() != busy {
				t.Fatal("a value in use was lost")
			}
		}
		if p.Get() == spare {
			t.Error("an idle value was kept")
		}
	})
}
