package operator

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	clienttesting "k8s.io/client-go/testing"

	"github.com/stet-run/stet/internal/cli/join"
)

func TestADrainWaitsWhileTheCacheLacksItsCordon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.nodesLag = true
		r.expectWait(r.drain())
	})
}

func TestAnEvictionBeforeTheCordonWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.mark(taint("eks.amazonaws.com/nodegroup"))
		r.expectService() // All old nodes of the group have that taint.
		r.expectWait(r.evict(time.Hour))
		r.run(time.Minute)
		r.expectState("drained")
		r.mark(noMark)
		r.expectService()
	})
}

func TestAnEvictionWithoutAnyMarkWaitsAndStopsNoActor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.expectWait(r.evict(lastSave + 10*time.Second))
		r.expectService()
	})
}

func TestADeletedHoldIsReplacedAndCordonsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.deletes = true
		returned := r.evict(time.Hour)
		for range 10 {
			r.step()
			r.expectState("ready")
			if !slices.ContainsFunc(r.holds(), runs) {
				t.Fatal("nothing holds the node")
			}
		}
		if r.expectService(); !returned() {
			t.Error("the deletion still waits")
		}
	})
}

func TestADrainWaitsHoweverSoonAfterAHoldsDeletion(t *testing.T) {
	for passes := range 8 {
		synctest.Test(t, func(t *testing.T) {
			r := newBusyRig(t)
			r.deletes, r.nodesLag = true, true
			r.evict(time.Hour)
			for range passes {
				r.step()
			}
			r.expectWait(r.drain())
		})
	}
}

func TestAHoldThatAnUninstallHasLeftDrainsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		hold := r.holds()[0]
		hold.OwnerReferences[0].UID = "earlier"
		r.updatePod(hold)
		r.evict(time.Hour)
		r.expectService()
	})
}

func TestADrainWaitsHoweverSoonAfterAnUncordon(t *testing.T) {
	for passes := range 8 {
		synctest.Test(t, func(t *testing.T) {
			r := newBusyRig(t)
			r.drain()
			r.run(2 * time.Second)
			r.mark(noMark)
			for range passes {
				r.step()
			}
			r.expectWait(r.drain())
		})
	}
}

func TestAnUncordonCallsADrainOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.mark(cordon)
		r.evict(time.Minute)
		r.run(2 * time.Second)
		r.mark(noMark)
		r.run(time.Minute)
		if r.expectService(); !r.worker.forcedAt.IsZero() {
			t.Error("the actor was stopped")
		}
	})
}

func TestALeavingNodeWithActorsGetsAHoldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.mark(cordon)
		r.deletePod("r-hold-n")
		r.run(listEvery + time.Second)
		r.expectWait(r.drain())
	})
}

func TestANodeIsHeldBetweenTwoPodsOfItsWorker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.deletePod("r-worker-x")
		r.run(time.Minute)
		r.expectWait(r.drain())
	})
}

func TestANewWorkerJoinsOnlyWhereADrainWouldWaitForIt(t *testing.T) {
	t.Run("under this leader", func(t *testing.T) { joinAroundDrains(t, false) })
	t.Run("under an older one", func(t *testing.T) { joinAroundDrains(t, true) })
}

func joinAroundDrains(t *testing.T, olderLeader bool) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.worker.olderLeader = olderLeader
		expect := func(when string, admitted bool) {
			t.Helper()
			if _, err := r.Admit(t.Context(), "token"); (err == nil) != admitted || errors.Is(err, join.ErrRefused) {
				t.Fatalf("%s: %v", when, err)
			}
		}
		expect("without a hold", false)
		r.step()
		expect("before the hold runs", false)
		r.drain()
		r.run(time.Minute)
		expect("on a drained node", !olderLeader) // This leader has cordoned it ahead of its joining.
		r.mark(noMark)
		r.run(2 * time.Second)
		expect("on a held node", true)
		if !olderLeader { // A worker that joins during a drain is then cordoned, and gets no actor to wait for.
			return
		}

		returned := r.drain() // The worker has its bundle, and Stet has yet to hear from it.
		r.run(20 * time.Second)
		r.worker.with(func() { r.worker.joined, r.worker.busy = true, true })
		r.expectWait(returned)
		expect("as a worker that Stet has cordoned", true)
	})
}

func TestADeletedNodesActorsAreSavedBeforeKubernetesKillsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		deleted := time.Now()
		r.must(nil, r.api.CoreV1().Nodes().Delete(t.Context(), "n", metav1.DeleteOptions{}))
		r.run(time.Minute)
		if after := r.worker.forcedAt.Sub(deleted); after < 20*time.Second || after > 30*time.Second {
			t.Errorf("the actor was stopped after %v", after)
		}
	})
}

func TestAChangedTimeoutReachesExistingNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		r.setGrace(3600)
		if grace := r.expectService().Spec.TerminationGracePeriodSeconds; grace == nil || *grace != 3600 {
			t.Errorf("the hold's grace is %v", grace)
		}
	})
}

func TestACordonIsSeenSoonAfterTheAPIServerIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newBusyRig(t)
		var away atomic.Bool
		away.Store(true)
		r.api.PrependWatchReactor("*", func(clienttesting.Action) (bool, watch.Interface, error) {
			if away.Load() {
				return true, nil, syscall.ECONNREFUSED
			}
			return false, nil, nil
		})
		go func() { _ = r.Nodes.Run(t.Context()) }() // It ends with the test.
		time.Sleep(10 * time.Minute)
		away.Store(false)
		r.mark(cordon)
		time.Sleep(2 * time.Second)
		r.expectState("draining")
	})
}

// Marks, drains and upgrades come in any order, while the caches and the kubelet lag at random.
func TestNoDrainReturnsWhileItsWorkerHasOrCanTakeAnActor(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { shuffleDrains(newBusyRig(t), rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func TestNorDoesADrainThatDeletesItsPods(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newBusyRig(t)
				r.deletes = true
				shuffleDrains(r, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

func shuffleDrains(r *rig, random *rand.Rand) {
	var returned func() bool // It is nil unless the node is marked.
	for range 100 {
		switch random.IntN(12) {
		case 0, 1:
			r.mark([]corev1.NodeSpec{cordon, taint("autoscaler")}[random.IntN(2)])
			returned = r.evict(time.Hour)
		case 2, 3:
			r.mark(noMark)
			returned = nil
		case 4:
			r.nodesLag = !r.nodesLag
		case 5:
			r.podsLag = !r.podsLag
		case 6:
			r.kubeletLags = !r.kubeletLags
		case 7:
			r.setGrace(random.Int64())
		case 8:
			r.worker.with(func() { r.worker.busy = !r.worker.cordoned })
		}
		r.step()
		if returned != nil && returned() {
			r.expectState("drained")
		}
	}
	r.nodesLag, r.podsLag, r.kubeletLags = false, false, false
	r.mark(noMark)
	r.worker.with(func() { r.worker.busy = false })
	r.expectService()
}
