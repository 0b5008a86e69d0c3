package lease

// A Silence says that a lease's worker has missed its renewals and may be dead, or that it has been heard again.
// It is a hint, on which no safety rests.
type Silence struct {
	Owner  Owner
	Silent bool
}

// Silences returns what has changed since the last call.
func (g *Grantor) Silences() (silences []Silence) {
	silences, g.silences = g.silences, nil
	return silences
}

func (g *Grantor) setSilent(l *grant, silent bool) {
	if l.silent != silent {
		l.silent = silent
		g.silences = append(g.silences, Silence{l.owner, silent})
	}
}
