package blob

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
)

var (
	// ErrUnfit means that Stet cannot use a store as it is set up.
	ErrUnfit = errors.New("the store is unfit")
	// ErrUnconditional is the [ErrUnfit] of a store that does not keep to the conditions on writes.
	ErrUnconditional = fmt.Errorf("%w: its conditional writes are ignored or not atomic, so it cannot fence a failed host: use one that honours If-Match and If-None-Match", ErrUnfit)

	errVersioned = fmt.Errorf("%w: the bucket has versioning, so it would keep every head and deleted pack: suspend that, or add a lifecycle rule that expires all noncurrent versions and allow s3:GetLifecycleConfiguration", ErrUnfit)
)

// A probe races on so many keys, so many writers on each. A store may make each further writer wait a second for its lock.
const races, racers = 10, 2

// Probe checks that s refuses each kind of write that fencing needs it to refuse, also in a race, and
// that it frees what is deleted. It returns [ErrUnfit] if s does not; any other error leaves that open.
func Probe(ctx context.Context, s Store) error {
	if b, ok := s.(*bucket); ok {
		err := Retry(ctx, 0, func(ctx context.Context) error {
			_, _, err := b.Get(ctx, absentKey())
			return err
		})
		if !Definite(err) {
			return fmt.Errorf("probe the store: %w", err)
		} else if b.groups() > 0 {
			return nil // It is Stet's own, which a fleet that starts at once should not race on.
		}
	}
	var errs [races]error
	var wg sync.WaitGroup
	for i := range races {
		wg.Go(func() {
			key := "probe/" + rand.Text()
			defer func() { _ = Retry(ctx, 0, func(ctx context.Context) error { return s.Delete(ctx, key) }) }()
			errs[i] = probeConditions(ctx, s, key, i == 0)
			if b, ok := s.(*bucket); ok && i == 0 && errs[i] == nil {
				errs[i] = b.probeVersions(ctx, key)
			}
		})
	}
	wg.Wait()
	err := cmp.Or(errs[:]...)
	if i := slices.IndexFunc(errs[:], func(err error) bool { return errors.Is(err, ErrUnfit) }); i >= 0 {
		return errs[i]
	}
	if err != nil {
		return fmt.Errorf("probe the store: %w", err)
	}
	return nil
}

// probeConditions races to create a key and to swap it. If thorough, it also tries the conditions that must fail.
func probeConditions(ctx context.Context, s Store, key string, thorough bool) error {
	put := func(cond Condition) (etag string, err error) {
		body := []byte(rand.Text())
		err = Retry(ctx, 0, func(ctx context.Context) error {
			etag, err = s.Put(ctx, key, body, cond)
			return err
		})
		return etag, err
	}
	refused := func(cond Condition) error {
		if !thorough {
			return nil
		}
		_, err := put(cond)
		if err == nil {
			return ErrUnconditional
		}
		if errors.Is(err, ErrPrecondition) {
			return nil
		}
		return err
	}
	if err := refused(Condition{ETag: `"00000000000000000000000000000000"`}); err != nil {
		return err
	}
	raceFor := func(cond Condition) (string, error) {
		etag, err := race(func() (string, error) { return put(cond) })
		if errors.Is(err, ErrPrecondition) { // The winner's answer may have come too late, and its repetition was refused.
			if _, now, failed := s.Get(ctx, key); failed == nil && now != cond.ETag {
				return now, nil
			}
		}
		return etag, err
	}
	stale, err := raceFor(Condition{Absent: true})
	if err == nil {
		_, err = raceFor(Condition{ETag: stale})
	}
	if err != nil {
		return err
	}
	return cmp.Or(refused(Condition{ETag: stale}), refused(Condition{Absent: true}))
}

// race makes one conditional write several times at once, and returns the winner's tag.
func race(put func() (etag string, err error)) (string, error) {
	var tags [racers]string
	var errs [racers]error
	var wg sync.WaitGroup
	for i := range racers {
		wg.Go(func() { tags[i], errs[i] = put() })
	}
	wg.Wait()
	winner := slices.Index(errs[:], nil)
	switch {
	case winner < 0:
		return "", fmt.Errorf("no write won a race: %w", errs[0])
	case slices.Contains(errs[winner+1:], nil):
		return "", ErrUnconditional
	}
	return tags[winner], nil
}

// probeVersions refuses a bucket that keeps old versions for ever.
func (b *bucket) probeVersions(ctx context.Context, key string) error {
	out, err := b.put(ctx, b.pick(key, nil), key, nil, Condition{})
	if err != nil {
		return err
	}
	if version := aws.ToString(out.VersionId); version == "" || version == "null" {
		return nil
	}
	var lifecycle *s3.GetBucketLifecycleConfigurationOutput
	err = b.call(ctx, "get", "the lifecycle rules", func(c *s3.Client) error {
		lifecycle, err = c.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: b.name})
		return err
	})
	if api, ok := errors.AsType[smithy.APIError](err); ok && slices.Contains([]string{"NoSuchLifecycleConfiguration", "AccessDenied", "NotImplemented"}, api.ErrorCode()) {
		return errVersioned
	}
	if err == nil && !slices.ContainsFunc(lifecycle.Rules, expiresAllOldVersions) {
		return errVersioned
	}
	return err
}

func expiresAllOldVersions(rule types.LifecycleRule) bool {
	f, expiry := rule.Filter, rule.NoncurrentVersionExpiration
	//nolint:staticcheck // Rules made before there were filters have their prefix here.
	whole := aws.ToString(rule.Prefix) == "" &&
		(f == nil || aws.ToString(f.Prefix) == "" && f.And == nil && f.Tag == nil && f.ObjectSizeGreaterThan == nil && f.ObjectSizeLessThan == nil)
	return rule.Status == types.ExpirationStatusEnabled && whole && expiry != nil && aws.ToInt32(expiry.NewerNoncurrentVersions) == 0
}
