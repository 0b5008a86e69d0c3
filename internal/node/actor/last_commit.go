package actor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"time"

	"github.com/stet-run/stet/internal/base/chans"
	"github.com/stet-run/stet/internal/snapshot/heads"
)

// This file tells the next worker of an instance's last commit, which the head may be unable to, or may have lost.

// commitFile holds its generation, in an instance's directory. The time of the record is that of its cut.
const commitFile = "committed"

// noteCommit comes before the volume forgets the changes of the commit, and before its acknowledgment unless the disk hangs.
func (in *parts) noteCommit(generation uint64, cutAt time.Time) {
	f, err := os.OpenFile(in.path(commitFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil { // It is overwritten in place, which a full disk allows and no crash leaves half done.
		_, err = fmt.Fprintf(f, "%020d", max(generation, in.recalled))
		err = errors.Join(err, f.Close(), os.Chtimes(in.path(recordFile), time.Time{}, cutAt))
	}
	if err != nil && in.ctx.Err() == nil {
		slog.Warn("cannot note a commit for the next worker", "id", in.ID(), "error", err)
	}
}

// recordCommit notes a commit and adds its event, after those of the commits before. It closes the result when that is done.
// The note comes first, so that a disk which hangs does not hold the lock of the events, which a cut needs.
func (in *saver) recordCommit(generation uint64, cutAt time.Time, cost string) <-chan struct{} {
	before, done := in.recorded, make(chan struct{})
	in.recorded = done
	in.running.Go(func() {
		defer close(done)
		if before != nil {
			<-before
		}
		in.noteCommit(generation, cutAt)
		in.event("commit", "generation %d: %s", generation, cost)
	})
	return done
}

// notePatience is how long a commit that changes no file waits for the worker's disk.
const notePatience = 2 * time.Second

// recordCommitUnlessHung is recordCommit for a commit that has no change of the volume, so that the next worker can do without its note.
// An actor that uses no file is then saved while that disk hangs.
func (in *saver) recordCommitUnlessHung(generation uint64, cutAt time.Time, cost string) {
	hung := in.recorded != nil && !chans.IsClosed(in.recorded)
	done := in.recordCommit(generation, cutAt, cost)
	if hung {
		return
	}
	select {
	case <-done:
	case <-time.After(notePatience):
	}
}

// recallCommit gives an attached instance the status that it has until its head is read. An earlier release has noted nothing.
func (in *parts) recallCommit() {
	data, _ := os.ReadFile(in.path(commitFile))
	in.recalled, _ = strconv.ParseUint(string(data), 10, 64)
	in.updateStatus(func(s *Status) { s.Generation = in.recalled })
	if info, err := os.Stat(in.path(recordFile)); err == nil {
		in.updateStatus(func(s *Status) { s.CutAt = info.ModTime() })
	}
}

// awaitedBy reports whether a recovery has found the instance to be the only whole copy of its actor, and has
// left it the numbers of the commits that head has lost. It must then be saved in full.
func (in *parts) awaitedBy(head heads.Head) bool {
	return head.Generation < in.recalled && in.recalled <= head.Used
}

// checkBase fences an instance whose head has lost commits that an earlier worker made. Its volume gives only
// what has changed since the last of those, which must not be laid over an older generation.
func (in *parts) checkBase(ctx context.Context, head heads.Head) error {
	if head.Generation >= in.recalled || in.awaitedBy(head) {
		return nil
	}
	if _, _, err := in.host.repo.Recovery.HeadPast(ctx, in.ID(), heads.Numbers{Generation: in.recalled}); err != nil {
		return err
	}
	return fmt.Errorf("the store has lost generation %d: %w", in.recalled, heads.ErrFenced)
}
