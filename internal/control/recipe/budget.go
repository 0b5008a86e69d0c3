package recipe

import (
	"errors"
	"regexp"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/shell"
)

const (
	// maxPlanned bounds the text that a recipe's variables and directories give, and maxWork the steps, of a few nanoseconds each, that its plan takes.
	maxPlanned, maxWork = 16 << 20, 256 << 20
	// These are the work for an entry of an environment or a command, for a byte of a pattern, and for a byte that leaves a nested ${...}.
	workPerEntry, workPerPattern, workPerLevel = 128, 512, 4
)

var errTooLarge = errors.New("the recipe grows too large once its variables are replaced: use fewer or shorter ones, or put the text in a file")

// A budget is what one recipe has cost its controller so far. A short recipe could otherwise take any memory or time.
type budget struct{ bytes, work int }

// spend fails once the recipe has cost too much, and ever after.
func (b *budget) spend(bytes, work int) error {
	b.bytes += bytes
	b.work += work
	if b.bytes > maxPlanned || b.work > maxWork {
		return errTooLarge
	}
	return nil
}

// spendOn pays for one pass over some lists, or one copy of them.
func (b *budget) spendOn(lists ...[]string) error {
	entries := 0
	for _, list := range lists {
		entries += len(list)
	}
	return b.spend(0, entries*workPerEntry)
}

var (
	// A brace may follow its dollar sign on a continued line.
	opening = regexp.MustCompile("\\$[{\\\\`]")
	// flatVariable matches a ${...} that surely has no other inside.
	flatVariable = regexp.MustCompile("\\$\\{[^{}'\"\\\\`/\n]*\\}")
	// patternUse matches the name and the operator of a ${...} that applies a pattern. Its third group has the rest, if that surely names no variable.
	patternUse = regexp.MustCompile("\\$\\{([\\pL\\p{Nd}_]+|[@*#?$!-])(//|[#%/])([^$}'\"]*[^$}'\"\\\\`]\\})?")
)

// nesting bounds the depth of the variables in a text. BuildKit's lexer recurses that deep, and copies its result at each level.
func nesting(text string) int {
	return len(opening.FindAllStringIndex(text, -1)) - len(flatVariable.FindAllStringIndex(text, -1))
}

// expander returns what replaces the variables in a word. A raw one leaves quotes as they are.
func (d *dockerfile) expander(env []string, raw bool) instructions.SingleWordExpander {
	lex, variables := shell.NewLex(d.escape), shell.EnvsFromSlice(env)
	lex.SkipProcessQuotes = raw
	return func(word string) (_ string, err error) {
		m := &meteredEnv{EnvGetter: variables, budget: &d.budget, size: len(word), depth: nesting(word), operators: map[string]string{}}
		for _, use := range patternUse.FindAllStringSubmatch(word, -1) {
			m.operators[use[1]] = max(m.operators[use[1]], use[2]) // The greatest is "//".
			m.operand, m.operandGrows = max(m.operand, len(use[0])), m.operandGrows || use[3] == ""
		}
		if err := d.spend(0, len(word)*m.depth*workPerLevel); err != nil {
			return "", err
		}
		defer func() {
			if m.exhausted {
				_, err = recover(), errTooLarge
			}
		}()
		word, _, err = lex.ProcessWord(word, m)
		if err != nil {
			return "", err
		}
		return word, d.spend(len(word), 0)
	}
}

// A meteredEnv has the variables for one word, and pays for each before the lexer uses it.
type meteredEnv struct {
	shell.EnvGetter
	budget *budget
	// size bounds what the word has grown to, and operand any pattern or replacement in it. OperandGrows says that those may name variables.
	size, operand, depth int
	operandGrows         bool
	// operators has, by a variable's name, the costliest operator that applies a pattern to it.
	operators map[string]string
	exhausted bool
}

// Get panics, and sets exhausted, if the budget is spent. Nothing else stops the lexer.
func (m *meteredEnv) Get(name string) (string, bool) {
	value, set := m.EnvGetter.Get(name)
	growth, work := len(value), 0
	if m.operandGrows {
		m.operand = m.size
	}
	if m.operators[name] != "" {
		work = (len(value) + workPerPattern) * m.operand
	}
	if m.operators[name] == "//" {
		growth = (len(value) + 1) * m.operand
	}
	m.size += growth
	if m.size > maxPlanned || m.budget.spend(0, work+growth*(m.depth+1)*workPerLevel) != nil {
		m.exhausted = true
		panic(errTooLarge)
	}
	return value, set
}
