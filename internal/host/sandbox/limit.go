package sandbox

import (
	"errors"
	"fmt"
)

// ExtendMemory is [cgroup.Group.Extend] for the rest of the sandbox's life, also for whoever attaches later.
func (s *Sandbox) ExtendMemory(n int64) (err error) {
	if n == 0 {
		return nil
	}
	st := s.state
	if st.Limits, err = s.group.Extend(n); err == nil {
		err = st.save(s.dir)
	}
	if err != nil {
		return fmt.Errorf("extend the memory limit: %w", err)
	}
	return nil
}

// Resize is [cgroup.Group.Resize], also for whoever attaches later.
func (s *Sandbox) Resize(memory int64) error {
	err := s.group.Resize(memory)
	st := s.state
	st.Limits = s.group.Limits()
	return errors.Join(err, st.save(s.dir))
}
