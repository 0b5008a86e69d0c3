package placement

import "github.com/stet-run/stet/internal/base/version"

// Version returns the cluster's: the highest that all listed nodes have had at once. Workers may
// store what only that version can read, so one that joins below it gets no actors.
func (s *Scheduler) Version() version.Version { return max(s.version, version.Oldest) }

func (s *Scheduler) tooOld(n *node) bool { return s.Version() > max(n.Version, version.Oldest) }

// RequireVersion raises the cluster's version to one that its stored data needs.
func (s *Scheduler) RequireVersion(v version.Version) { s.version = max(s.version, v) }

// SetOthersVersion takes the lowest version among the listed nodes that are not workers.
func (s *Scheduler) SetOthersVersion(v version.Version) {
	if s.othersVersion = v; len(s.nodeList) > 0 {
		s.raiseVersion(0)
	}
}

// raiseVersion takes the cluster's version as a worker has heard it, perhaps from an earlier leader.
// A worker that is down, and has not been heard in this term, holds the version where it is.
func (s *Scheduler) raiseVersion(heard version.Version) {
	if s.version = max(s.version, heard); s.othersVersion <= s.Version() || !s.Warm() {
		return
	}
	lowest := s.othersVersion
	for _, n := range s.nodeList {
		if lowest = min(lowest, n.Version); lowest <= s.Version() {
			return
		}
	}
	s.version = lowest
}
