package inject

import (
	"bytes"
	"sync/atomic"
)

// A server that answers without reading a body takes that for the next request. If it looks like one, the head which really
// follows becomes its body, and the actor can have that stored or repeated. So such a body is the last on its connection.

const versionMark = "HTTP/"

// A lookalike finds whether a body has what could be the end of a request's first line. One goroutine writes, and any may read found.
type lookalike struct {
	// tail has the last bytes, too few for the mark. Marked says that one has been seen.
	tail   []byte
	marked bool
	found  atomic.Bool
}

func (l *lookalike) see(p []byte) {
	const short = len(versionMark) - 1
	if !l.marked {
		l.tail = append(l.tail, p[:min(len(p), short)]...)
		if l.marked = bytes.Contains(l.tail, []byte(versionMark)); !l.marked {
			l.tail = append(l.tail, p[max(min(len(p), short), len(p)-short):]...)
			l.tail = append(l.tail[:0], l.tail[max(len(l.tail)-short, 0):]...)
			_, p, l.marked = bytes.Cut(p, []byte(versionMark))
		}
	}
	if l.marked && bytes.IndexByte(p, '\n') >= 0 {
		l.found.Store(true)
	}
}
