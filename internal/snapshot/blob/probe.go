package blob

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
)

// ErrUnconditional means that a store ignores the conditions on writes.
var ErrUnconditional = errors.New("the store ignores conditional writes, so it cannot fence a failed host: use one that honours If-Match and If-None-Match")

// Probe checks that s refuses each kind of write that fencing needs it to refuse.
// It returns [ErrUnconditional] if s does not; any other error leaves that open.
func Probe(ctx context.Context, s Store) error {
	key := "probe/" + rand.Text()
	put := func(body string, cond Condition) (etag string, err error) {
		err = Retry(ctx, 0, func(ctx context.Context) error {
			etag, err = s.Put(ctx, key, []byte(body), cond)
			return err
		})
		return etag, err
	}
	refused := func(cond Condition) error {
		_, err := put("refused", cond)
		if err == nil {
			return ErrUnconditional
		}
		if errors.Is(err, ErrPrecondition) {
			return nil
		}
		return fmt.Errorf("probe the store: %w", err)
	}
	defer func() { _ = Retry(ctx, 0, func(ctx context.Context) error { return s.Delete(ctx, key) }) }()

	if err := refused(Condition{ETag: `"00000000000000000000000000000000"`}); err != nil {
		return err
	}
	// Conditional, so that an attempt that timed out cannot land later and make the stale tag valid again.
	stale, err := put("first", Condition{Absent: true})
	if err == nil {
		_, err = put("second", Condition{ETag: stale})
	}
	if err != nil {
		return fmt.Errorf("probe the store: %w", err)
	}
	return errors.Join(refused(Condition{ETag: stale}), refused(Condition{Absent: true}))
}
