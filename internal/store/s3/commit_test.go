package s3

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"net/http"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/store/record"
)

func checksummed(body string) string {
	return "X-Amz-Checksum-Crc32c: " + base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc32.Checksum([]byte(body), castagnoli)))
}

var sampleBatch = string(record.Encode([]blob.BatchEntry{
	{Key: "head", Data: []byte("x"), Size: 1, PackKey: "pack", PackSize: 4},
	{Key: "no\x00key"},
	{Drop: []string{"old"}},
})) + "data"

func TestABadCommitFailsAloneAndABadBatchWhole(t *testing.T) {
	for _, c := range []struct {
		headers, body  string
		status, landed int
		want           string
	}{
		{checksummed(sampleBatch), sampleBatch, http.StatusOK, 2, "InvalidArgument"},
		{checksummed(sampleBatch), strings.Replace(sampleBatch, "data", "dada", 1), http.StatusBadRequest, 0, "BadDigest"},
		{"", sampleBatch, http.StatusBadRequest, 0, "checksum"},
		{checksummed(sampleBatch + "x"), sampleBatch + "x", http.StatusBadRequest, 0, "malformed"},
	} {
		s, backend := newServer()
		if w := exchange(s, "POST /stet?commit", c.headers, c.body); w.Code != c.status || len(backend.done) != c.landed || !strings.Contains(w.Body.String(), c.want) {
			t.Errorf("%q: %d commits landed, and the answer is %d %q", c.body, len(backend.done), w.Code, w.Body)
		}
	}
}

func FuzzBatch(f *testing.F) {
	f.Add(sampleBatch)
	f.Fuzz(func(t *testing.T, body string) {
		s, backend := newServer()
		if w := exchange(s, "POST /stet?commit", checksummed(body), body); w.Code >= http.StatusInternalServerError || w.Code != http.StatusOK && len(backend.done) > 0 {
			t.Fatalf("%d commits landed, and the answer is %d %q", len(backend.done), w.Code, w.Body)
		}
		for range len(backend.done) {
			if c := <-backend.done; len(c.Keys()) == 0 {
				t.Fatal("a commit has no key")
			}
		}
	})
}
