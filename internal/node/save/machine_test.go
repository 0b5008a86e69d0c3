package save

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/node/sched"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

const direct = "capture upload swap book settle"

var errFailed = errors.New("it failed")

func TestOneCutAnswersAllRequestsButASecondLabel(t *testing.T) {
	r := newRig(t)
	first, plain, second := r.request("a"), r.request(""), r.request("b")
	r.expect(direct)
	if len(*first) != 1 || len(*plain) != 1 || len(*second) != 0 || r.last[Swap].Label != "a" || r.last[Swap].Batch {
		t.Fatalf("the answers are %v, %v and %v, after %+v", *first, *plain, *second, r.last[Swap])
	}
	r.Granted(sched.Job{})
	r.expect(direct)
	if len(*second) != 1 || (*second)[0].Generation != 2 || r.last[Swap].Label != "b" {
		t.Errorf("the answer is %v, after %+v", *second, r.last[Swap])
	}
}

func TestARequestIsAnsweredByNoCutFromBeforeIt(t *testing.T) {
	r := newRig(t)
	r.beginCommit()
	answers := r.request("")
	r.expect("")
	r.finish(Upload)
	r.expect("swap book " + direct)
	if len(*answers) != 1 || (*answers)[0].Generation != 2 {
		t.Errorf("the answers are %v", *answers)
	}
}

func TestALargeCutReachesTheFollowerFirstAndHoldsUpNoFurtherOne(t *testing.T) {
	r := newRig(t)
	r.size, r.slow = mostLent+1, true
	answers := r.request("a")
	r.expect("capture spool settle upload")
	r.spoolOne()
	r.finish(Upload)
	r.expect("swap")
	if len(*answers) > 0 {
		t.Fatalf("it is answered before its commit: %v", *answers)
	}
	r.finish(Swap)
	r.expect("book")
	if len(*answers) != 1 || (*answers)[0].Generation != 1 || r.last[Swap].Label != "a" {
		t.Errorf("the answers are %v, after %+v", *answers, r.last[Swap])
	}
}

func TestARequestOutlivesTheFailureOfTheSpool(t *testing.T) {
	r := newRig(t)
	r.size, r.results[Spool] = mostLent+1, []Result{{Err: errFailed}}
	unwritable := r.request("")
	r.expect("capture spool upload swap book settle")

	unreadable := r.request("")
	r.expect("capture spool settle upload")
	r.results[Upload] = []Result{{Err: &snapshot.LostError{Spooled: true}}}
	r.finish(Upload)
	r.expect(direct)
	if len(*unwritable) != 1 || (*unwritable)[0].Generation != 1 || len(*unreadable) != 1 || (*unreadable)[0].Generation != 2 {
		t.Errorf("the answers are %v and %v", *unwritable, *unreadable)
	}
}

func TestACutThatTheStoreDoesNotTakeGoesToTheFollower(t *testing.T) {
	for _, failing := range []StepKind{Upload, Book} {
		r := newRig(t)
		r.results[failing] = []Result{{Err: errFailed}}
		answers := r.request("")
		r.expect(map[StepKind]string{Upload: "capture upload", Book: "capture upload swap book"}[failing] + " spool settle upload")
		r.spoolOne()
		r.results[Upload] = []Result{{Err: errFailed}}
		if r.finish(Upload); len(*answers) != 1 || !errors.Is((*answers)[0].Err, errFailed) {
			t.Errorf("the answers are %v", *answers)
		}
	}
}

func TestALentCutIsSpooledWhenItsSwapIsOverdue(t *testing.T) {
	r := newRig(t)
	r.slow = true
	answers := r.request("")
	r.expect("capture upload swap")
	_, again := r.Next(r.now)
	if again != r.now.Add(Patience) || r.last[Upload].Deadline != again {
		t.Fatalf("it wants to be called again after %v, and has sent %+v", again.Sub(r.now), r.last[Upload])
	}
	r.now = again
	r.expect("spool settle")
	if r.last[Spool].Upload != r.last[Swap].Upload || len(*answers) > 0 {
		t.Fatalf("it has spooled %+v, and answered %v", r.last[Spool], *answers)
	}
	r.spoolOne()
	r.finish(Swap)
	r.expect("book")
	if len(*answers) != 1 || (*answers)[0].Generation != 1 || r.last[Book].Lent {
		t.Errorf("the answers are %v, after %+v", *answers, r.last[Book])
	}
}

func TestALentCutThatCannotBeSpooledWaitsForItsSwap(t *testing.T) {
	r := newRig(t)
	r.slow, r.results[Spool] = true, []Result{{Err: errFailed}}
	r.request("")
	r.expect("capture upload swap")
	r.now = r.now.Add(Patience)
	r.expect("spool")
	r.finish(Swap)
	r.expect("book settle")
}

func TestOnlyProvisionalCutsAreTakenWhileASwapWaits(t *testing.T) {
	r := newRig(t)
	r.size, r.slow = mostLent+1, true
	r.request("")
	r.expect("capture spool settle upload")
	r.finish(Upload)
	r.expect("swap")
	r.Granted(sched.Job{Provisional: true})
	_, again := r.Next(r.now)
	r.expect("")
	if again != r.now.Add(swapPatience) {
		t.Fatalf("it wants to be called again after %v", again.Sub(r.now))
	}
	r.now = again
	r.expect("examine capture spool settle")
	r.noSpool = true
	r.Granted(sched.Job{Provisional: true})
	r.expect("examine capture settle")
	r.Granted(sched.Job{})
	r.expect("")
	r.slow = false
	r.finish(Swap)
	r.expect("book examine " + direct)
}

func TestAnUntriedCutReachesOnlyTheFollower(t *testing.T) {
	r := newRig(t)
	untried := Result{Cut: Cut{At: r.now}, Mistrial: errFailed}
	r.results[Capture] = []Result{untried, untried, untried}
	r.spoolOne()
	r.Granted(sched.Job{})
	r.expect("examine capture spool settle")
	r.Granted(sched.Job{Kind: sched.Commit})
	r.expect("")
	answers := r.request("")
	r.expect("capture settle")
	if len(*answers) != 1 || !errors.Is((*answers)[0].Err, errFailed) {
		t.Errorf("the answers are %v", *answers)
	}
}

func TestACutIsTakenAgainWhileTheStoreHasLostPages(t *testing.T) {
	lost := Result{Err: &snapshot.LostError{}}
	r := newRig(t)
	r.results[Upload] = slices.Repeat([]Result{lost}, 2*MostCuts-1)
	failed := r.request("")
	r.expect("capture upload settle capture upload settle capture upload settle")
	saved := r.request("")
	r.expect("capture upload settle capture upload settle " + direct)
	if !IsLost((*failed)[0].Err) || (*saved)[0].Generation != 1 {
		t.Errorf("the answers are %v and %v", *failed, *saved)
	}
}

func TestOnlyALastingFailureEvictsTheStage(t *testing.T) {
	r := newRig(t)
	r.noSpool, r.results[Upload] = true, []Result{{Err: errFailed}, {Err: errFailed}}
	for _, steps := range []string{"capture upload settle", "capture upload settle evict", direct} {
		r.Granted(sched.Job{})
		r.expect("examine " + steps)
	}
}

// hold leaves the machine Held. The result fills with the job's outcome.
func (r *rig) hold() *[]Outcome {
	r.t.Helper()
	outcomes := new([]Outcome)
	r.Depart(func() {})
	r.expect("")
	r.Submit(&Job{Purpose: Last, Held: func(heads.Kept) {}, Then: func(o Outcome) { *outcomes = append(*outcomes, o) }})
	r.expect("capture upload")
	return outcomes
}

func TestALastCutIsCommittedOnlyByItsHandover(t *testing.T) {
	r, to := newRig(t), heads.Owner{Node: "target"}
	first := r.hold()
	r.request("")
	r.Crowded()
	r.Deserted()
	r.expect("")
	r.CallOff()
	r.expect("settle")
	second := r.hold()
	r.HandOver(to, true)
	r.expect("swap book settle")
	if !errors.Is((*first)[0].Err, ErrCalledOff) || (*second)[0].Generation != 1 || *r.last[Swap].Handover != to {
		t.Errorf("the outcomes are %v and %v, after %+v", *first, *second, r.last[Swap])
	}
}

func TestADepartureCanGiveUpOnAnUpload(t *testing.T) {
	r := newRig(t)
	r.beginCommit()
	r.Depart(func() {})
	r.expect("")
	var outcome Outcome
	round := &Job{Purpose: Round, Then: func(o Outcome) { outcome = o }}
	r.Submit(round)
	r.expect("")
	r.Cancel(round, errFailed)
	r.finish(Upload)
	r.expect("swap book")
	if !errors.Is(outcome.Err, errFailed) {
		t.Errorf("the round ends with %v", outcome.Err)
	}
}

func TestADepartureForALastCutBeginsOnlyWhenThatCutCan(t *testing.T) {
	for _, failure := range []error{nil, errFailed} {
		r := newRig(t)
		r.beginCommit()
		var outcomes []Outcome
		r.Submit(&Job{Purpose: Flush, Then: func(o Outcome) { outcomes = append(outcomes, o) }})
		r.spoolOne()
		if len(outcomes) > 0 {
			t.Fatal("it has departed beside a commit")
		}
		if failure != nil {
			r.results[Upload] = []Result{{Err: failure}}
			r.finish(Upload)
			r.spoolOne()
		} else {
			r.finish(Upload)
			r.expect("swap book")
			r.Granted(sched.Job{Provisional: true})
			r.expect("")
		}
		if len(outcomes) != 1 || !errors.Is(outcomes[0].Err, failure) {
			t.Errorf("the outcomes are %v, want %v", outcomes, failure)
		}
	}
}

func TestACommitFromTheSpoolAsksForACompaction(t *testing.T) {
	r := newRig(t)
	r.wasteful = true
	r.beginCommit()
	r.finish(Upload)
	r.expect("swap book")
	if !slices.Contains(r.told, "want") {
		t.Errorf("the scheduler has heard only %v", r.told)
	}
}

func TestAGrantThatAMoveHasOvertakenIsNotTaken(t *testing.T) {
	r := newRig(t)
	r.spoolOne()
	r.told, r.size = nil, mostLent+1
	r.Submit(&Job{Purpose: Round})
	r.Granted(sched.Job{Provisional: true})
	r.Granted(sched.Job{Kind: sched.Commit})
	r.expect("capture spool settle upload")
	if want := []string{"hurry", "committed", "end"}; !slices.Equal(r.told, want) {
		t.Errorf("the scheduler has heard %v, want %v", r.told, want)
	}
}

func TestAStoppedMachineEndsWhatHasBegun(t *testing.T) {
	r := newRig(t)
	outcomes := r.hold()
	r.Stop(errFailed)
	r.expect("settle")
	if !r.Over() || !errors.Is((*outcomes)[0].Err, errFailed) {
		t.Errorf("it is over: %v, with %v", r.Over(), *outcomes)
	}

	r = newRig(t)
	r.slow = true
	r.beginCommit()
	r.finish(Upload)
	r.expect("swap")
	r.Stop(errFailed)
	r.request("")
	r.expect("")
	if r.Over() {
		t.Fatal("it is over before its swap")
	}
	r.finish(Swap)
	r.expect("book")
	if !r.Over() {
		t.Error("it is not over after its swap")
	}
}

func TestANewWorkersFirstCutIsLentAtAnySizeButNotForEver(t *testing.T) {
	r := newRig(t)
	r.size, r.slow = 10*leastRate, true
	r.Granted(sched.Job{Whole: true})
	r.expect("examine capture upload swap")
	r.now = r.now.Add(10 * time.Second)
	r.expect("")
	r.now = r.now.Add(Patience)
	r.expect("spool settle")
}

func TestADamagedSpoolIsReplacedWithoutWaitingForTheBudget(t *testing.T) {
	r := newRig(t)
	r.beginCommit()
	r.results[Upload] = []Result{{Err: &snapshot.LostError{Spooled: true}}}
	r.finish(Upload)
	r.expect(direct)
}

func TestTheSchedulerDecidesAgainAboutARoutineCutThatIsLarge(t *testing.T) {
	r := newRig(t)
	r.size = mostLent + 1
	r.Granted(sched.Job{})
	r.expect("examine capture spool settle")

	r.results[Spool] = []Result{{Err: errFailed}}
	r.Granted(sched.Job{})
	r.expect("examine capture spool upload swap book settle")

	r.hurried, r.results[Capture] = true, []Result{{Size: r.size, Mistrial: errFailed}}
	r.Granted(sched.Job{})
	r.expect("examine capture spool settle upload")
}

func TestALentCutGoesToAFollowerThatIsNamedDuringItsSwap(t *testing.T) {
	r := newRig(t)
	r.slow, r.noSpool = true, true
	r.Granted(sched.Job{})
	r.expect("examine capture upload swap")
	r.now = r.now.Add(Patience)
	r.expect("")
	r.now, r.noSpool = r.now.Add(Patience), false
	r.expect("spool settle")
}
