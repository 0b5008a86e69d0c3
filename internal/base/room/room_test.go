package room

import (
	"math/rand/v2"
	"testing"
)

// Whatever the others write, a small volume can grow after they have stopped, and the disk never fills.
func TestTheLargestGoesWithoutFirst(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		size := int64(512<<20) << r.IntN(12)
		d, volumes := Disk{Size: size, Free: size}, make([]Volume, 2+r.IntN(8))
		volumes[0].Held = 1 << 20
		for grew := true; grew; {
			grew = false
			for i := 1; i < len(volumes); i++ {
				more, _ := d.Share(volumes)
				n := min(more[i], 1+r.Int64N(size/8))
				volumes[i].Owed, grew = volumes[i].Owed+n, grew || n > 0
				arrived := r.Int64N(volumes[i].Owed + 1)
				volumes[i], d.Free = Volume{Held: volumes[i].Held + arrived, Owed: volumes[i].Owed - arrived}, d.Free-arrived
			}
		}
		more, spare := d.Share(volumes)
		if d.Free < d.Floor() || spare != 0 {
			t.Fatalf("seed %d: %+v, with %d to spare", seed, d, spare)
		}
		if left := d.ForRestores(volumes); left < 0 {
			t.Fatalf("seed %d: a restore of them all would lack %d bytes", seed, -left)
		}
		for i, v := range volumes {
			if small := v.Held+v.Owed < volumes[0].Held+1; i > 0 && more[i] > 0 || small && more[i] == 0 {
				t.Fatalf("seed %d: %+v may have %v more", seed, volumes, more)
			}
		}
	}
}

func TestALargeSpillLeavesRoomForASmallOneAndForVolumes(t *testing.T) {
	const step = 32 << 20
	d, volumes := Disk{Size: 4 << 30, Free: 4 << 30}, []Volume{{Held: 8 << 20}, {Held: 64 << 20}}
	fill := func(most int64) (has int64) {
		for ; has < most && d.CheckSpill(volumes, has, step) == nil; d.Free -= step {
			has += step
		}
		return has
	}
	if large := fill(d.Size); large < d.Size/2 {
		t.Errorf("a spill may have only %d MiB of an empty disk", large>>20)
	}
	if more, _ := d.Share(volumes); more[0] < step {
		t.Errorf("the volumes may have %v more", more)
	}
	if small := fill(512 << 20); small < 512<<20 {
		t.Errorf("another spill may have only %d MiB", small>>20)
	}
}

func TestWhatAVolumeSetsAsideCountsAgainstItAlone(t *testing.T) {
	d := Disk{Size: 1600, Free: 1600}
	if more, spare := d.Share([]Volume{{}, {Aside: 1000}, {Aside: 9000}}); more[0] != 1500 || more[1] != 500 || more[2] != d.Floor() || spare != 1200 {
		t.Errorf("they may take %v, and %d is spare", more, spare)
	}
	if d.Free = 199; d.Pressure([]Volume{{Held: 1401}}) != NoOverdraft {
		t.Error("a volume may go on far beyond its share")
	}
}
