package blob

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"github.com/stet-run/stet/internal/base/cork"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type bucket struct {
	name        *string
	endpoints   []*endpoint
	hedges      *rate.Limiter
	usualWait   atomic.Int64 // for a read's answer to begin, in nanoseconds
	usualCommit atomic.Int64 // likewise
	usualSwap   atomic.Int64 // likewise
	room        roomNews
	sums        checksums
	identity    identity
	keys        aws.CredentialsProvider
	alerts      atomic.Uint64
	streams     atomic.Bool // the store has said that it takes commit streams

	// These are for objects that are sent to their holders, and read from them.
	named                  atomic.Bool // a node has said which it is
	nodes                  sync.Map    // endpoints, by the IDs of their nodes
	introductions          rate.Sometimes
	uplink                 uplink
	offload                offload
	layouts                layouts
	usualPlan, usualFinish atomic.Int64
	usualPart              [5]atomic.Int64 // by the logarithm of its size
	mostGroups             atomic.Int64
}

// NewS3 returns the bucket that cfg names. It sends no request.
func NewS3(cfg Config) (Store, error) {
	if len(cfg.Endpoints) == 0 || cfg.Bucket == "" {
		return nil, errors.New("the store needs an endpoint and a bucket")
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12, Certificates: cfg.Certificates, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	tlsConfig.VerifyConnection, tlsConfig.GetClientCertificate = cfg.Verify, cfg.GetCertificate
	if cfg.CA != "" {
		tlsConfig.RootCAs = x509.NewCertPool()
		if !tlsConfig.RootCAs.AppendCertsFromPEM([]byte(cfg.CA)) {
			return nil, errors.New("the store's CA is not a PEM certificate")
		}
	}
	if cfg.Region == "" {
		cfg.Region = "us-east-1"
	}
	keys, err := cfg.credentials()
	if err != nil {
		return nil, err
	}
	b := &bucket{name: &cfg.Bucket, keys: keys, hedges: rate.NewLimiter(hedgeRate, 4*hedgeRate)}
	b.identity.load(cfg)
	b.introductions.Interval = lastProbe
	for _, url := range cfg.Endpoints {
		transport := &http.Transport{
			DialContext:         cfg.dial,
			DialTLSContext:      cork.Dialer(cfg.dial, tlsConfig),
			MaxIdleConnsPerHost: max(cfg.IdleConns, 64),
			IdleConnTimeout:     time.Minute,
			DisableCompression:  true,
			WriteBufferSize:     32 << 10,
		}
		r := &router{client: http.Client{Transport: transport, CheckRedirect: followNoRedirect}, own: http.Client{CheckRedirect: followNoRedirect}, bucket: b}
		r.own.Transport = &cork.Transport{Dial: transport.DialTLSContext, MaxIdle: transport.MaxIdleConnsPerHost}
		if strings.HasPrefix(url, "http:") {
			r.own.Transport = &cork.Transport{Dial: cfg.dial, MaxIdle: transport.MaxIdleConnsPerHost}
		}
		b.endpoints = append(b.endpoints, &endpoint{url: url, router: r, client: s3.New(s3.Options{
			BaseEndpoint: &url,
			Region:       cfg.Region,
			UsePathStyle: true,
			Credentials:  keys,
			HTTPClient:   r,
			// A hidden retry could turn a write that landed into a failed precondition.
			Retryer: aws.NopRetryer{},
			// Put names its own checksum, and snapshots carry theirs from end to end.
			RequestChecksumCalculation:   aws.RequestChecksumCalculationWhenRequired,
			ResponseChecksumValidation:   aws.ResponseChecksumValidationWhenRequired,
			ContinueHeaderThresholdBytes: -1,
		})})
	}
	return b, nil
}

// dial makes a connection that drops what it has not sent when it is closed. The kernel would otherwise
// go on sending an upload that has timed out, beside its next attempt, on the link that was too slow for one.
func (cfg Config) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if cfg.Detour != nil {
		if conn, taken, err := cfg.Detour(ctx, address); taken {
			return conn, err
		}
	}
	conn, err := (&net.Dialer{Timeout: 2 * time.Second}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return conn, conn.(*net.TCPConn).SetLinger(0)
}

func (b *bucket) Put(ctx context.Context, key string, data []byte, cond Condition) (etag string, err error) {
	repeatable := cond.ETag != "" || !cond.Absent && len(data) < MinDirect && ctx.Value(immutableKey{}) != nil
	if repeatable && len(data) < MaxCarried && len(b.endpoints) > 1 {
		return b.swapHedged(ctx, key, data, cond)
	}
	if cond.ETag == "" && !cond.Absent && cond.Proof == "" && len(data) >= MinDirect && len(data) <= MaxDirect && b.direct() && !b.uplink.narrow(time.Now()) {
		if etag, err = b.putDirect(ctx, key, data, cond.Leave); errors.Is(err, ErrFull) && cond.Leave <= 0 {
			b.room.refused()
		}
		if !errors.Is(err, errScattered) {
			return etag, err
		}
	}
	if s := spreadOf(ctx); s != nil && cond.ETag == "" && !cond.Absent && ctx.Value(immutableKey{}) != nil {
		return b.putSpread(ctx, s, key, data, cond)
	}
	return tagOf(b.put(ctx, b.pick(key, nil), key, data, cond))
}

func tagOf(out *s3.PutObjectOutput, err error) (string, error) {
	if err != nil {
		return "", err
	}
	return aws.ToString(out.ETag), nil
}

func (b *bucket) put(ctx context.Context, e *endpoint, key string, data []byte, cond Condition) (out *s3.PutObjectOutput, err error) {
	body := &revocable{r: bytes.NewReader(data)}
	defer body.revoke()
	in := &s3.PutObjectInput{Bucket: b.name, Key: &key, Body: body, ContentLength: aws.Int64(int64(len(data)))}
	trial := b.sums.add(in, data, b.groups() > 0, ctx.Value(immutableKey{}) != nil)
	if cond.Absent {
		in.IfNoneMatch = aws.String("*")
	}
	if cond.ETag != "" {
		in.IfMatch = new(strings.Trim(cond.ETag, `"`)) // Ceph's gateway takes the quotes for part of the tag.
	}
	options := []func(*s3.Options){s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)}
	if cond.Proof != "" {
		options = append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue(ProofHeader, cond.Proof)))
	}
	leaves := cond.Leave > 0 && b.groups() > 0
	if leaves {
		options = append(options, s3.WithAPIOptions(smithyhttp.SetHeaderValue(LeaveHeader, fmt.Sprint(cond.Leave))))
	}
	err = e.call(ctx, "put", key, func(c *s3.Client) error {
		out, err = c.PutObject(ctx, in, options...)
		if err == nil {
			err = checkTag(aws.ToString(out.ETag))
		}
		if trial {
			b.sums.learn(in, out, err)
		}
		return err
	})
	switch {
	case errors.Is(err, ErrNotFound): // S3 answers If-Match on a missing key with 404.
		err = fmt.Errorf("put %s: %w", key, ErrPrecondition)
	case errors.Is(err, ErrFull) && !leaves:
		b.room.refused()
	}
	return out, err
}

func (b *bucket) Get(ctx context.Context, key string) (data []byte, etag string, err error) {
	err = b.read(ctx, "get", key, nil, func(out *http.Response) (err error) {
		etag = out.Header.Get("ETag")
		if err := checkTag(etag); err != nil {
			return err
		}
		data, err = io.ReadAll(out.Body)
		return err
	})
	return data, etag, err
}

func (b *bucket) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		in := &s3.ListObjectsV2Input{Bucket: b.name, Prefix: &prefix}
		for {
			var out *s3.ListObjectsV2Output
			// A page can be asked for again, and a caller could only start over.
			err := Retry(ctx, 0, func(ctx context.Context) error {
				return b.call(ctx, "list", prefix, func(c *s3.Client) (err error) {
					if out, err = c.ListObjectsV2(ctx, in); err != nil {
						return err
					}
					return checkPage(out)
				})
			})
			if err != nil {
				yield(Object{}, err)
				return
			}
			for _, o := range out.Contents {
				if !yield(Object{Key: aws.ToString(o.Key), Size: aws.ToInt64(o.Size)}, nil) {
					return
				}
			}
			if !aws.ToBool(out.IsTruncated) {
				return
			}
			in.ContinuationToken = out.NextContinuationToken
		}
	}
}

func (b *bucket) Delete(ctx context.Context, key string) error {
	return b.call(ctx, "delete", key, func(c *s3.Client) error {
		_, err := c.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: b.name, Key: &key})
		return err
	})
}

// slowDown reports whether the store asked for fewer requests.
func slowDown(err error) bool {
	api, ok := errors.AsType[smithy.APIError](err)
	return ok && api.ErrorCode() == "SlowDown"
}

// classify maps S3's definite answers to this package's errors.
func classify(err error) error {
	if api, ok := errors.AsType[smithy.APIError](err); ok {
		switch api.ErrorCode() {
		case "NoSuchKey":
			return ErrNotFound
		case "PreconditionFailed":
			return ErrPrecondition
		case NotOwnerCode:
			return ErrNotOwner
		case "InsufficientStorage", "QuotaExceeded", "XMinioStorageFull", "XMinioAdminBucketQuotaExceeded":
			return ErrFull
		}
		return api
	}
	return err
}
