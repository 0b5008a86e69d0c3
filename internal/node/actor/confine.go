package actor

// confine applies the limits that a rebuild need not keep to. It comes before the instance runs or is heard.
func (in *parts) confine() error {
	s := in.record.Spec
	if s.Outbound != nil {
		if err := in.link.Restrict(s.Outbound.Allow); err != nil {
			return err
		}
	}
	if s.CPUs == 0 {
		return nil
	}
	return in.sandbox.Cgroup().LimitCPUs(s.CPUs)
}
