package blob_test

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
)

// A foreignS3 keeps only tags, and like Ceph's gateway compares If-Match with them as it stands.
type foreignS3 struct {
	version, lifecycle string
	flip               bool

	mu   sync.Mutex
	tags map[string]string
}

func (s *foreignS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refuse := func(status int, code string) {
		w.WriteHeader(status)
		fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
	}
	body, _ := io.ReadAll(r.Body)
	if s.flip {
		body[0] ^= 1
	}
	sum, match, claimed := md5.Sum(body), r.Header.Get("If-Match"), r.Header.Get("Content-MD5")
	switch {
	case r.URL.Query().Has("lifecycle") && s.lifecycle == "":
		refuse(http.StatusNotFound, "NoSuchLifecycleConfiguration")
	case r.URL.Query().Has("lifecycle"):
		fmt.Fprintf(w, "<LifecycleConfiguration><Rule>%s</Rule></LifecycleConfiguration>", s.lifecycle)
	case r.Method == http.MethodGet && s.tags[r.URL.Path] == "":
		refuse(http.StatusNotFound, "NoSuchKey")
	case r.Method == http.MethodGet:
		w.Header().Set("ETag", `"`+s.tags[r.URL.Path]+`"`)
	case r.Method == http.MethodDelete:
		delete(s.tags, r.URL.Path)
	case claimed != "" && claimed != base64.StdEncoding.EncodeToString(sum[:]):
		refuse(http.StatusBadRequest, "BadDigest")
	case match != "" && match != s.tags[r.URL.Path], r.Header.Get("If-None-Match") != "" && s.tags[r.URL.Path] != "":
		refuse(http.StatusPreconditionFailed, "PreconditionFailed")
	default:
		s.tags[r.URL.Path] = fmt.Sprintf("%x", sum)
		w.Header().Set("ETag", `"`+s.tags[r.URL.Path]+`"`)
		w.Header().Set("X-Amz-Version-Id", s.version)
	}
}

func TestAReadGoesByTheClockOfAServerThatObjectsToOurs(t *testing.T) {
	s := bucketOn(t, func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().Add(time.Hour)
		w.Header().Set("Date", now.UTC().Format(http.TimeFormat))
		if signed, err := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date")); err != nil || now.Sub(signed).Abs() > 15*time.Minute {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<Error><Code>RequestTimeTooSkewed</Code></Error>")
			return
		}
		fmt.Fprint(w, "data")
	})
	got := make([]byte, 4)
	err := blob.Retry(t.Context(), 0, func(ctx context.Context) error { return s.ReadAt(ctx, "key", got, 0) })
	if err != nil || string(got) != "data" {
		t.Fatalf("got %q, %v", got, err)
	}
}

// MinIO answers so for a bucket that has reached its quota.
func TestAQuotaCountsAsAFullStore(t *testing.T) {
	s := bucketOn(t, func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadRequest)
		fmt.Fprint(w, "<Error><Code>XMinioAdminBucketQuotaExceeded</Code></Error>")
	})
	if _, err := s.Put(t.Context(), "key", []byte("data"), blob.Condition{}); !errors.Is(err, blob.ErrFull) || s.Room(t.Context()) != blob.Scarce {
		t.Errorf("got %v, with the room %v", err, s.Room(t.Context()))
	}
}

func TestAFlippedBitIsNotAcknowledged(t *testing.T) {
	s := bucketOn(t, (&foreignS3{flip: true}).ServeHTTP)
	if _, err := s.Put(t.Context(), "key", []byte("data"), blob.Condition{}); err == nil || !strings.Contains(err.Error(), "BadDigest") {
		t.Fatalf("got %v", err)
	}
}

func TestProbeRefusesABucketThatKeepsOldVersions(t *testing.T) {
	const expiry = "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>"
	for _, c := range []struct {
		version, lifecycle string
		want               error
	}{
		{"", "", nil},
		{"null", "", nil},
		{"v1", "", blob.ErrUnfit},
		{"v1", "<Status>Enabled</Status><Filter></Filter>" + expiry, nil},
		{"v1", "<Status>Disabled</Status>" + expiry, blob.ErrUnfit},
		{"v1", "<Status>Enabled</Status><Filter><Prefix>logs/</Prefix></Filter>" + expiry, blob.ErrUnfit},
	} {
		s := bucketOn(t, (&foreignS3{version: c.version, lifecycle: c.lifecycle, tags: map[string]string{}}).ServeHTTP)
		if err := blob.Probe(t.Context(), s); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}

// A twoStep store tests a condition, and writes a moment later.
type twoStep struct{ blob.Store }

func (s twoStep) Put(ctx context.Context, key string, data []byte, c blob.Condition) (string, error) {
	if c.Absent {
		return s.Store.Put(ctx, key, data, c)
	}
	if _, etag, _ := s.Get(ctx, key); etag != c.ETag {
		return "", blob.ErrPrecondition
	}
	time.Sleep(20 * time.Millisecond)
	return s.Store.Put(ctx, key, data, blob.Condition{})
}

func TestProbeRefusesAStoreWhoseSwapsAreNotAtomic(t *testing.T) {
	if err := blob.Probe(t.Context(), twoStep{blobtest.NewMemory()}); !errors.Is(err, blob.ErrUnconditional) {
		t.Fatalf("got %v", err)
	}
}

// withoutCredentials keeps the host's own from a test.
func withoutCredentials(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
}

func TestARenewedFileOfCredentialsIsReadOnceTheOldOnesAreRefused(t *testing.T) {
	var valid atomic.Value
	service := httptest.NewServer(tagged(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("X-Amz-Security-Token") != valid.Load() {
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprint(w, "<Error><Code>ExpiredToken</Code></Error>")
		}
	}))
	defer service.Close()
	file := filepath.Join(t.TempDir(), "credentials")
	withoutCredentials(t)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
	renew := func(token string) error {
		valid.Store(token)
		return os.WriteFile(file, []byte("[default]\naws_access_key_id=a\naws_secret_access_key=s\naws_session_token="+token), 0o600)
	}
	first := renew("first")
	s, err := blob.NewS3(blob.Config{Endpoints: []string{service.URL}, Bucket: "b"})
	if err := errors.Join(first, err); err != nil {
		t.Fatal(err)
	}
	remove := func(ctx context.Context) error { return s.Delete(ctx, "key") }
	if err := errors.Join(remove(t.Context()), renew("second"), blob.Retry(t.Context(), 0, remove)); err != nil {
		t.Error(err)
	}
	// A shell empties the file before the tool that renews it has anything to write.
	if err = os.WriteFile(file, nil, 0o600); err == nil {
		s, err = blob.NewS3(blob.Config{Endpoints: []string{service.URL}, Bucket: "b"})
	}
	if err := errors.Join(err, renew("third")); err != nil {
		t.Fatal(err)
	}
	_ = remove(t.Context()) // It may find no credentials.
	if err := remove(t.Context()); err != nil {
		t.Errorf("after an empty file: %v", err)
	}
}

func TestCredentialsComeFromTheChain(t *testing.T) {
	metadata := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPut:
			w.Header().Set("X-Aws-Ec2-Metadata-Token-Ttl-Seconds", "600")
			fmt.Fprint(w, "token")
		case strings.HasSuffix(r.URL.Path, "/security-credentials/"):
			fmt.Fprint(w, "worker")
		default:
			fmt.Fprint(w, `{"Code":"Success","AccessKeyId":"role","SecretAccessKey":"s","Token":"role-token","Expiration":"2100-01-01T00:00:00Z"}`)
		}
	}))
	defer metadata.Close()
	service := httptest.NewServer(tagged(func(w http.ResponseWriter, r *http.Request) {
		_, key, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
		key, _, _ = strings.Cut(key, "/")
		fmt.Fprint(w, key, " ", r.Header.Get("X-Amz-Security-Token"))
	}))
	defer service.Close()
	withoutCredentials(t)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", metadata.URL)
	signs := func(key, want string) {
		t.Helper()
		s, err := blob.NewS3(blob.Config{Endpoints: []string{service.URL}, Bucket: "b", AccessKey: key, SecretKey: key})
		if err != nil {
			t.Fatal(err)
		}
		if got, _, err := s.Get(t.Context(), "key"); string(got) != want {
			t.Errorf("signed as %q, %v; want %q", got, err, want)
		}
	}
	signs("", "role role-token")
	t.Setenv("AWS_ACCESS_KEY_ID", "session")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "s")
	t.Setenv("AWS_SESSION_TOKEN", "session-token")
	signs("", "session session-token")
	signs("fixed", "fixed ")
}

func TestOnlyAServiceThatVerifiesCRC32CIsSparedMD5(t *testing.T) {
	const crcHeader = "X-Amz-Checksum-Crc32c"
	for does, want := range map[string]string{"verifies": "both crc crc", "ignores": "both md5 md5", "refuses": "both md5 md5 md5", "is busy": "both both crc crc"} {
		var mu sync.Mutex
		var sent []string
		s := bucketOn(t, func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			mu.Lock()
			defer mu.Unlock()
			crc, md5 := r.Header.Get(crcHeader), r.Header.Get("Content-MD5")
			sent = append(sent, map[[2]bool]string{{true, true}: "both", {true, false}: "crc", {false, true}: "md5"}[[2]bool{crc != "", md5 != ""}])
			switch {
			case does == "refuses" && crc != "":
				w.WriteHeader(http.StatusNotImplemented)
			case does == "is busy" && len(sent) == 1:
				w.WriteHeader(http.StatusServiceUnavailable)
			case does != "ignores":
				w.Header().Set(crcHeader, crc)
			}
		})
		for range 3 {
			if err := blob.Retry(blob.Immutable(t.Context()), 0, func(ctx context.Context) error {
				_, err := s.Put(ctx, "key", make([]byte, blob.MinDirect), blob.Condition{})
				return err
			}); err != nil {
				t.Fatal(err)
			}
		}
		mu.Lock()
		if got := strings.Join(sent, " "); got != want {
			t.Errorf("a service that %s was sent %s", does, got)
		}
		mu.Unlock()
	}
}
