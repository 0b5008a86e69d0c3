package blob

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/smithy-go"
	"golang.org/x/time/rate"
)

// staleCodes are how S3 refuses credentials that have ended or been replaced, or that stood in for a file which was being written.
var staleCodes = []string{"AccessDenied", "ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"}

// A chain is the AWS SDK's default credentials. That takes a file's keys as lasting, and a session's as good until their stated end.
// So it is loaded anew when it has none, or the service refuses them. Goroutines may share it.
type chain struct {
	region    string
	loaded    atomic.Pointer[aws.Config]
	reloading *rate.Limiter
}

func (cfg Config) credentials() (aws.CredentialsProvider, error) {
	if cfg.AccessKey != "" {
		return credentials.NewStaticCredentialsProvider(cfg.AccessKey, cfg.SecretKey, ""), nil
	}
	c := &chain{region: cfg.Region, reloading: rate.NewLimiter(rate.Every(time.Second), 1)}
	return c, c.load()
}

func (c *chain) load() error {
	loaded, err := config.LoadDefaultConfig(context.Background(), config.WithRegion(c.region))
	if err != nil {
		return fmt.Errorf("find credentials for the store: %w", err)
	}
	c.loaded.Store(&loaded)
	return nil
}

// Retrieve implements [aws.CredentialsProvider].
func (c *chain) Retrieve(ctx context.Context) (aws.Credentials, error) {
	found, err := c.loaded.Load().Credentials.Retrieve(ctx)
	if err != nil {
		c.reload()
	}
	return found, err
}

func (c *chain) reload() {
	if c.reloading.Allow() {
		_ = c.load() // The failure that has led here is reported, and the next one tries again.
	}
}

// observe takes the result of a request.
func (c *chain) observe(err error) {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && slices.Contains(staleCodes, refusal.ErrorCode()) {
		c.reload()
	}
}
