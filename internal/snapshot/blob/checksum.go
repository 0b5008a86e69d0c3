package blob

import (
	"crypto/md5"
	"encoding/base64"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// MD5 is the one checksum that every S3 service verifies, and takes more processor time than the rest of an upload. CRC32C takes a twentieth,
// but some services ignore it and some refuse it. So large objects carry both until an answer has shown which. See journal/takeover-upload.md.

// A checksums is what a service is known to verify. The zero value knows nothing, and goroutines may share it.
type checksums struct{ known, takesCRC atomic.Bool }

// add gives a put its checksums, and reports whether its answer is to be learned from. Only a put that is repeated after a refusal may try both.
func (c *checksums) add(in *s3.PutObjectInput, data []byte, ownStore, repeated bool) (trial bool) {
	large := len(data) >= MinDirect
	enough := ownStore || large && c.takesCRC.Load()
	trial = !enough && large && repeated && !c.known.Load()
	if enough || trial {
		in.ChecksumCRC32C = new(crc32cOf(data))
	}
	if !enough {
		sum := md5.Sum(data)
		in.ContentMD5 = new(base64.StdEncoding.EncodeToString(sum[:]))
	}
	return trial
}

// learn takes the answer to a trial. A service that has verified the CRC32C repeats it.
func (c *checksums) learn(in *s3.PutObjectInput, out *s3.PutObjectOutput, err error) {
	if err == nil {
		c.takesCRC.Store(aws.ToString(out.ChecksumCRC32C) == *in.ChecksumCRC32C)
		c.known.Store(true)
	} else if refusal, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		if status := refusal.HTTPStatusCode(); status == http.StatusBadRequest || status == http.StatusNotImplemented {
			c.known.Store(true)
		}
	}
}
