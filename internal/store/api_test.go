package store

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/stet-run/stet/internal/store/replicator"
)

func (c *cluster) httpClient() *http.Client {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: c.nodes[0].cfg.Identity.Pool()}}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// sdk returns a client with the SDK's defaults: trailing checksums in aws-chunked bodies, and retries.
func (c *cluster) sdk(i int, secret string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: new("https://" + c.nodes[i].cfg.Listen), Region: "anywhere", UsePathStyle: true,
		Credentials:                credentials.NewStaticCredentialsProvider("access", secret, ""),
		HTTPClient:                 c.httpClient(),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
	})
}

func wantCode(t *testing.T, code string) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if api, ok := errors.AsType[smithy.APIError](err); !ok || api.ErrorCode() != code {
			t.Errorf("got %v, want %s", err, code)
		}
	}
}

func TestS3(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	ctx, client, other, bucket := t.Context(), c.sdk(0, "secret"), c.sdk(3, "secret"), new("second")
	put := func(key string, data []byte) *s3.PutObjectInput {
		return &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: bytes.NewReader(data)}
	}
	read := func(key, span string) []byte {
		out := must(other.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key, Range: &span}))
		defer out.Body.Close()
		return must(io.ReadAll(out.Body))
	}

	wantCode(t, "NoSuchBucket")(client.PutObject(ctx, put("key", nil)))
	must(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket}))
	must(other.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: bucket}))
	if got := must(other.ListBuckets(ctx, nil)).Buckets; len(got) != 2 || *got[0].Name != "second" || *got[1].Name != "stet" {
		t.Errorf("buckets: %v", got)
	}

	t.Run("checksums", func(t *testing.T) {
		for i, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			data := content(i, i*70_000)
			in := put("sum", data)
			in.ChecksumAlgorithm = algorithm
			must(client.PutObject(ctx, in))
			if !bytes.Equal(read("sum", ""), data) {
				t.Errorf("%s: wrong bytes", algorithm)
			}
		}
		for _, size := range []int{0, 10, replicator.MaxBlob + 10} {
			in := put("bad", content(1, size))
			in.ChecksumCRC32 = new("AAAAAQ==")
			wantCode(t, "BadDigest")(client.PutObject(ctx, in))
		}
		wantCode(t, "NoSuchKey")(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("bad")}))
	})

	t.Run("ranges across blobs", func(t *testing.T) {
		const edge = replicator.MaxBlob
		data := content(2, edge+50_000)
		must(client.PutObject(ctx, put("large", data)))
		for span, want := range map[string][]byte{
			"":                                       data,
			"bytes=-10":                              data[len(data)-10:],
			fmt.Sprint("bytes=", edge, "-"):          data[edge:],
			fmt.Sprint("bytes=", edge-1, "-", edge):  data[edge-1 : edge+1],
			fmt.Sprint("bytes=", edge+7, "-", 1<<40): data[edge+7:],
		} {
			if !bytes.Equal(read("large", span), want) {
				t.Errorf("%q: wrong bytes", span)
			}
		}
		wantCode(t, "InvalidRange")(client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("large"), Range: new(fmt.Sprint("bytes=", len(data), "-"))}))
	})

	t.Run("multipart", func(t *testing.T) {
		key := new("joined")
		id := must(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, Metadata: map[string]string{"by": "test"}})).UploadId
		part := func(number int32, data []byte) types.CompletedPart {
			out := must(other.UploadPart(ctx, &s3.UploadPartInput{Bucket: bucket, Key: key, UploadId: id, PartNumber: &number, Body: bytes.NewReader(data)}))
			return types.CompletedPart{PartNumber: &number, ETag: out.ETag}
		}
		complete := func(parts ...types.CompletedPart) (any, error) {
			return client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: bucket, Key: key, UploadId: id, IfNoneMatch: new("*"), MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
			})
		}
		head, tail := content(3, 5<<20), content(4, 9)
		replaced, first, unused, last := part(1, tail), part(1, head), part(2, tail), part(7, tail)
		wantCode(t, "InvalidPart")(complete(replaced, last))
		wantCode(t, "InvalidPartOrder")(complete(last, first))
		wantCode(t, "EntityTooSmall")(complete(first, unused, last))
		must(complete(first, last))
		must(complete(first, last))
		if !bytes.Equal(read(*key, ""), slices.Concat(head, tail)) {
			t.Error("wrong bytes")
		}
		if got := must(other.HeadObject(ctx, &s3.HeadObjectInput{Bucket: bucket, Key: key})).Metadata; got["by"] != "test" {
			t.Errorf("metadata: %v", got)
		}
		id = must(client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: bucket, Key: key})).UploadId
		only := part(1, tail)
		wantCode(t, "PreconditionFailed")(complete(only))
		must(client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: bucket, Key: key, UploadId: id}))
		wantCode(t, "NoSuchUpload")(complete(only))
	})

	t.Run("odd keys, listed in pages", func(t *testing.T) {
		for _, key := range []string{"a b+c", "dir/one", "dir/two", "../up", "//", "é%2F?&=#", `<&">`} {
			must(client.PutObject(ctx, put("odd/"+key, []byte(key))))
			if got := read("odd/"+key, ""); string(got) != key {
				t.Errorf("%q holds %q", key, got)
			}
		}
		var got []string
		pages := s3.NewListObjectsV2Paginator(other, &s3.ListObjectsV2Input{Bucket: bucket, Prefix: new("odd/"), Delimiter: new("/"), MaxKeys: new(int32(1))})
		for pages.HasMorePages() {
			page := must(pages.NextPage(ctx))
			for _, o := range page.Contents {
				got = append(got, strings.TrimPrefix(*o.Key, "odd/"))
			}
			for _, p := range page.CommonPrefixes {
				got = append(got, strings.TrimPrefix(*p.Prefix, "odd/"))
			}
		}
		if want := []string{"../", "/", `<&">`, "a b+c", "dir/", "é%2F?&=#"}; !slices.Equal(got, want) {
			t.Errorf("listed %q, want %q", got, want)
		}
	})

	t.Run("credentials", func(t *testing.T) {
		wantCode(t, "SignatureDoesNotMatch")(c.sdk(1, "guess").PutObject(ctx, put("key", nil)))
		signed := must(s3.NewPresignClient(client).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: new("sum")})).URL
		bare, _, _ := strings.Cut(signed, "?")
		for url, want := range map[string]int{signed: 200, bare: 403, strings.Replace(signed, "/sum", "/large", 1): 403} {
			resp, err := c.httpClient().Get(url)
			if err != nil {
				t.Fatal(err)
			}
			if resp.Body.Close(); resp.StatusCode != want {
				t.Errorf("%s: status %d, want %d", url, resp.StatusCode, want)
			}
		}
	})

	t.Run("refusals", func(t *testing.T) {
		wantCode(t, "KeyTooLongError")(client.PutObject(ctx, put(strings.Repeat("k", 1025), nil)))
		wantCode(t, "NotImplemented")(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: bucket, Key: new("sum"), CopySource: new("second/large")}))
		wantCode(t, "NotImplemented")(client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: bucket, Key: new("sum")}))
		wantCode(t, "PreconditionFailed")(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: new("sum"), IfMatch: new("other")}))
		if len(read("sum", "")) == 0 {
			t.Error("a refused call changed the object")
		}
	})

	all := &types.Delete{}
	for _, o := range must(client.ListObjects(ctx, &s3.ListObjectsInput{Bucket: bucket})).Contents {
		all.Objects = append(all.Objects, types.ObjectIdentifier{Key: o.Key})
	}
	if out := must(client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: bucket, Delete: all})); len(out.Deleted) != 10 {
		t.Errorf("deleted %d of 10 objects: %v", len(out.Deleted), out.Errors)
	}
	c.waitBlobs(0, c.all()...)
}

func TestAListingNamesNoKeyThatDoesNotExist(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.put(0, "a\x01b", nil)
	client, in := c.sdk(0, "secret"), &s3.ListObjectsV2Input{Bucket: new("stet")}
	wantCode(t, "InvalidArgument")(client.ListObjectsV2(t.Context(), in))
	in.EncodingType = types.EncodingTypeUrl
	if listed := must(client.ListObjectsV2(t.Context(), in)).Contents; len(listed) != 1 || *listed[0].Key != "a%01b" {
		t.Errorf("the listing has %+v", listed)
	}
}
