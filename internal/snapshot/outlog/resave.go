package outlog

// Resave has the next mark of m's log hold all that the log keeps. M must not be committed afterwards.
func (m Mark) Resave() {
	m.tape.mu.Lock()
	defer m.tape.mu.Unlock()
	m.tape.saved = 0
}
