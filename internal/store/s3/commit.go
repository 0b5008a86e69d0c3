package s3

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/recovery"
	"github.com/stet-run/stet/internal/store/buffer"
	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/record"
)

const (
	// packMemory bounds the commits with a pack that wait or are in progress, and headMemory the others.
	packMemory, headMemory = 512 << 20, 64 << 20
	// commitOverhead is about what a commit takes besides its frame.
	commitOverhead = 8 << 10
)

// A commitStream is one client's connection for commits, which are Stet's own addition to S3. Each succeeds or fails alone.
type commitStream struct {
	*request
	conn net.Conn
	// open ends with the connection. Commits that have been admitted go on, so that their work is not wasted.
	open    context.Context
	commits sync.WaitGroup

	mu sync.Mutex // guards the rest
	// outcomes wait for the write that is under way, if writing is set.
	outcomes []byte
	writing  bool
	seats    string // as the client last heard them
	alerts   uint64 // likewise
}

func (q *request) streamCommits() error {
	if q.r.Header.Get("Upgrade") != blob.StreamProtocol || q.r.ContentLength != 0 {
		return invalid("commits need an upgrade to " + blob.StreamProtocol)
	}
	q.w.Header().Set("Connection", "Upgrade")
	q.w.Header().Set("Upgrade", blob.StreamProtocol)
	q.w.WriteHeader(http.StatusSwitchingProtocols)
	conn, buffered, err := http.NewResponseController(q.w).Hijack()
	if err != nil {
		return nil //nolint:nilerr // The client has gone.
	}
	q.leave() // Its commits are counted, each by itself.
	open, cancel := context.WithCancel(q.ctx)
	s := &commitStream{request: q, conn: conn, open: open}
	defer s.commits.Wait()
	defer cancel()
	context.AfterFunc(open, func() { conn.Close() })
	for err == nil { // A client repeats what a broken stream leaves unanswered.
		err = s.receive(buffered.Reader)
	}
	return nil
}

// receive reads one frame, and begins or refuses its commit. It never waits for another, so that a head passes the packs before it.
func (s *commitStream) receive(r *bufio.Reader) error {
	var raw [blob.FrameHeaderSize]byte
	_ = s.conn.SetReadDeadline(time.Now().Add(2 * blob.StreamIdle))
	if _, err := io.ReadFull(r, raw[:]); err != nil {
		return err
	}
	h, err := blob.ParseFrameHeader(raw)
	if err != nil {
		return err
	}
	if worker, err := s.caller(); err != nil || worker != s.worker { // Its key has been revoked or exposed.
		err = cmp.Or[error](err, errDenied)
		s.answer(h.ID, "", blob.Unsent(err))
		return err
	}
	memory, weight := s.packMemory, buffer.Room(h.Size())+commitOverhead
	if h.PackSize == 0 {
		memory = s.headMemory
	}
	if !memory.TryAcquire(weight) {
		s.answer(h.ID, "", blob.Unsent(catalog.ErrBusy))
		_, err := r.Discard(int(h.Size()))
		return err
	}
	body, release := buffer.Get(h.Size())
	done := func() {
		release()
		memory.Release(weight)
	}
	var entry blob.Entry
	if _, err = io.ReadFull(r, body); err == nil {
		entry, err = h.Decode(body)
	}
	if err != nil {
		done()
		return err
	}
	s.commits.Go(func() {
		began := time.Now()
		etag, err := s.land(entry)
		done()
		s.Committed(s.answer(h.ID, etag, err), time.Since(began))
	})
	return nil
}

func (s *commitStream) land(in blob.Entry) (etag string, _ error) {
	if !in.Urgent() {
		leave, err := s.commitTurns.enter(s.open, in.MaxWait)
		if err != nil {
			return "", blob.Unsent(err)
		}
		defer leave()
	}
	c, err := s.command(in)
	if err != nil {
		return "", err
	}
	switch err := s.permitCommit(in, c); {
	case errors.Is(err, errRepeated): // It writes nothing again. Its deletions are left to a sweep if it has given the actor away.
		if s.permitCommit(blob.Entry{Drop: in.Drop}, catalog.Command{}) != nil {
			c.Drop = nil
		}
	case errors.Is(err, catalog.ErrPrecondition) || errors.Is(err, catalog.ErrNotFound):
		return "", err
	case err != nil:
		return "", blob.Unsent(err)
	}
	if c.Swap == nil {
		return "", s.backend.Land(s.ctx, c, in.Pack)
	}
	c.Then = len(c.Drop) > 0
	if !c.Then {
		c.Guard = nil
	}
	if err := s.backend.Land(s.ctx, c, in.Pack); err != nil {
		return "", err
	}
	return quote(c.Swap.Object.ETag), nil
}

// answer sends a commit's outcome, with any others that gather meanwhile, and returns the status that a request would have had.
func (s *commitStream) answer(id uint32, etag string, err error) (status int) {
	out, status := blob.Outcome{ID: id, ETag: etag, Unsent: errors.Is(err, blob.ErrUnsent)}, http.StatusOK
	if err != nil {
		api := s.translate(err)
		out.Code, out.Message, status = api.Code, api.Message, api.status
	}
	seats, room := s.backend.Hints()
	s.mu.Lock()
	defer s.mu.Unlock()
	if out.Room = room; seats != s.seats {
		out.Seats, s.seats = seats, seats
	}
	if alerts := s.backend.Alerts(); alerts != s.alerts {
		out.Alert, s.alerts = true, alerts
	}
	if s.outcomes = append(s.outcomes, record.Encode(out)...); s.writing {
		return status
	}
	for s.writing = true; len(s.outcomes) > 0; {
		outcomes := s.outcomes
		s.outcomes = nil
		s.mu.Unlock()
		_ = s.conn.SetWriteDeadline(time.Now().Add(stallTime))
		if _, err := s.conn.Write(outcomes); err != nil {
			s.conn.Close()
		}
		s.mu.Lock()
	}
	s.writing = false
	return status
}

func (q *request) command(in blob.Entry) (c catalog.Command, err error) {
	key := func(name string, does action) string {
		if err = cmp.Or(err, checkName(name), q.permit(name, does)); name == "" {
			err = invalid("a key is empty")
		}
		return catalog.ObjectKey(q.bucket, name)
	}
	now := time.Now().UnixMilli()
	c.Op = catalog.Commit
	if in.Key != "" || len(in.Pack) > 0 || len(in.Drop) == 0 {
		sum := xxh3.Hash128(in.Data).Bytes()
		head := catalog.Object{Size: in.Size, ETag: hex.EncodeToString(sum[:]) + opaque, Modified: now, Inline: in.Data, Compressed: true}
		c.Swap = &catalog.Swap{Key: key(in.Key, write), Condition: catalog.Condition{Absent: in.Absent, ETag: unquote(in.ETag)}, Object: head}
	}
	if len(in.Pack) > 0 {
		c.Key, c.Object = key(in.PackKey, write), catalog.Object{ETag: randomID() + opaque, Modified: now}
	}
	for _, name := range in.Drop {
		c.Drop = append(c.Drop, key(name, remove))
	}
	if in.Guard.Key != "" {
		if !strings.HasPrefix(in.Guard.Key, recovery.GuardPrefix) || checkName(in.Guard.Key) != nil {
			err = invalid("a guard's key must begin with " + recovery.GuardPrefix)
		}
		c.Guard = &catalog.Guard{Key: catalog.ObjectKey(q.bucket, in.Guard.Key), Value: in.Guard.Value}
	}
	if len(in.Drop) > maxKeys || in.Size < 0 || in.Size > blob.MaxCarried || len(in.Data) > 2*blob.MaxCarried {
		err = catalog.ErrTooLarge
	}
	return c, err
}
