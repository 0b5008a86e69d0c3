package store

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/blob/blobtest"
	"github.com/stet-run/stet/internal/snapshot/blob/erasure"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// request makes one of a node, with the store's key unless another is given, and returns the answer's headers.
func (c *cluster) request(i int, method, target string, header http.Header, body []byte, as ...pki.StoreKey) (http.Header, error) {
	cfg := c.nodes[i].cfg
	key := append(as, pki.StoreKey{Access: cfg.AccessKey, Secret: cfg.SecretKey})[0]
	req := must(http.NewRequestWithContext(c.t.Context(), method, "https://"+cfg.Listen+"/stet/"+target, bytes.NewReader(body)))
	maps.Copy(req.Header, header)
	req.Header.Set("X-Amz-Content-Sha256", sigv4.Unsigned)
	req.Close = true
	if err := v4.NewSigner().SignHTTP(req.Context(), aws.Credentials{AccessKeyID: key.Access, SecretAccessKey: key.Secret}, req, sigv4.Unsigned, "s3", "here", time.Now()); err != nil {
		return nil, err
	}
	resp, err := c.httpClient().Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if text, _ := io.ReadAll(resp.Body); resp.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s: %s", resp.Status, text)
	}
	return resp.Header, nil
}

// A manualUpload takes the steps of a direct upload one by one.
type manualUpload struct {
	*cluster
	key      string
	as       []pki.StoreKey
	layout   blob.Layout
	shards   [][]byte
	receipts []string
}

func (c *cluster) plan(code erasure.Code, key string, data []byte, as ...pki.StoreKey) *manualUpload {
	c.t.Helper()
	u := &manualUpload{cluster: c, key: key, as: as}
	c.eventually("plan "+key, func() error {
		answer, err := c.request(0, http.MethodPost, fmt.Sprint(key, "?plan=", len(data)), nil, nil, as...)
		if u.layout = layoutIn(answer); err == nil && u.layout.Code != code {
			err = fmt.Errorf("its code is %v", u.layout.Code)
		}
		return err
	})
	u.shards, _ = code.Encode(data)
	return u
}

func (u *manualUpload) put(shard, slot int) error {
	sum := base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, erasure.Sum(u.shards[shard])))
	answer, err := u.request(0, http.MethodPut, fmt.Sprint(u.key, "?shard=", shard, "&slot=", slot),
		http.Header{blob.TokenHeader: {u.layout.Token}, blob.SumHeader: {sum}}, u.shards[shard], u.as...)
	if err == nil {
		u.receipts = append(u.receipts, answer.Get(blob.ReceiptHeader))
	}
	return err
}

// send stores the first so many shards.
func (u *manualUpload) send(count int) *manualUpload {
	u.t.Helper()
	for shard := range count {
		u.eventually("put a shard", func() error { return u.put(shard, shard) })
	}
	return u
}

func (u *manualUpload) finish(through int) error {
	_, err := u.request(through, http.MethodPost, u.key+"?finish", http.Header{blob.TokenHeader: {u.layout.Token}, blob.ReceiptHeader: u.receipts}, nil, u.as...)
	return err
}

func (c *cluster) uploadAs(code erasure.Code, key string, data []byte, as ...pki.StoreKey) *manualUpload {
	c.t.Helper()
	u := c.plan(code, key, data, as...).send(code.Shards())
	c.eventually("finish "+key, func() error { return u.finish(0) })
	return u
}

// expectRefusal repeats a request until it is refused with these words. It must never succeed.
func (c *cluster) expectRefusal(what, words string, try func() error) {
	c.t.Helper()
	c.eventually(what, func() error {
		err := try()
		if err == nil {
			c.t.Fatalf("%s: it succeeded", what)
		} else if strings.Contains(err.Error(), words) {
			return nil
		}
		return err
	})
}

func (c *cluster) expectAbsent(key string) {
	c.t.Helper()
	c.expectRefusal("get "+key, "NoSuchKey", func() error {
		_, err := c.request(1, http.MethodGet, key, nil, nil)
		return err
	})
}

// forEachLayout runs a test on a store that keeps copies, and on one that codes. It is given a way to wait for a number of either.
func forEachLayout(t *testing.T, option func(*testNode), test func(c *codedCluster, code erasure.Code, waitStored func(int))) {
	t.Run("copies", func(t *testing.T) {
		c := startCoded(t, 3, option)
		test(c, erasure.Copies(3), func(want int) { c.waitBlobs(want, c.all()...) })
	})
	t.Run("shards", func(t *testing.T) {
		c := startCoded(t, 9, option)
		test(c, erasure.Narrow, func(want int) { c.waitShards(want, c.all()...) })
	})
}

func TestAWriterThatDiesInMidStripeLeavesNothing(t *testing.T) {
	forEachLayout(t, func(n *testNode) { n.env.pace.Orphan = time.Second }, func(c *codedCluster, code erasure.Code, waitStored func(int)) {
		c.plan(code, "half", content(1, packSize)).send(code.Shards() / 2)
		whole := c.plan(code, "whole", content(2, packSize)).send(code.Shards())
		c.shutDown(0) // The planner forgets them too.
		c.start(0)
		c.waitReady()
		waitStored(0)
		c.expectRefusal("commit what was collected", "collected", func() error { return whole.finish(1) })
		c.expectAbsent("whole")
	})
}

func TestADirectUploadTakesEffectOnce(t *testing.T) {
	forEachLayout(t, func(*testNode) {}, func(c *codedCluster, code erasure.Code, waitStored func(int)) {
		c.objects["key"] = content(1, packSize)
		u := c.plan(code, "key", c.objects["key"]).send(code.Quorum())
		c.eventually("finish", func() error { return u.finish(1) })
		c.eventually("finish again", func() error { return u.finish(2) })
		receipts := u.receipts
		u.receipts = nil
		c.eventually("give up too late", func() error { return u.finish(2) })
		waitStored(code.Shards())
		c.eventually("send a shard again", func() error { return u.put(0, 0) })
		u.shards[0] = content(2, len(u.shards[0]))
		c.expectRefusal("replace a shard", "collected", func() error { return u.put(0, 0) })
		c.expectAll()

		c.eventually("delete", func() error { return c.client.Delete(c.t.Context(), "key") })
		u.receipts = receipts
		c.expectRefusal("commit after the deletion", "collected", func() error { return u.finish(1) })
		c.expectAbsent("key")
		waitStored(0)
	})
}

func TestABadDirectUploadIsRefusedAndDeleted(t *testing.T) {
	key := pki.NewStoreKey()
	forEachLayout(t, func(n *testNode) { n.cfg.AccessKey, n.cfg.SecretKey = key.Access, key.Secret }, func(c *codedCluster, code erasure.Code, waitStored func(int)) {
		ctx, data := c.t.Context(), content(1, packSize)
		must(snapshot.NewRepo(c.client).Heads.Create(ctx, "a", spec.Actor{Name: "a"}, heads.Owner{Node: "owner", Lease: "1"}))
		must(blobtest.Settled{Store: c.client}.Put(ctx, heads.ConfinedKey, nil, blob.Condition{}))
		refuse := func(what, words string, u *manualUpload) {
			c.t.Helper()
			c.expectRefusal(what, words, func() error { return u.finish(0) })
		}
		refuse("another's actor", blob.NotOwnerCode, c.plan(code, "data/a/1", data, key.ForWorker("other")).send(code.Shards()))
		c.expectRefusal("plan a token", "AccessDenied", func() error {
			_, err := c.request(0, http.MethodPost, fmt.Sprint("access/tokens?plan=", packSize), nil, nil, key.ForWorker("owner"))
			return err
		})

		wrong := c.plan(code, "data/a/1", data)
		wrong.shards[code.Shards()-2] = content(2, len(wrong.shards[0]))
		refuse("wrong parity", "do not agree", wrong.send(code.Quorum()))

		few := c.plan(code, "data/a/1", data).send(code.Quorum() - 1)
		c.expectRefusal("two shards on a node", "InvalidArgument", func() error { return few.put(2, 1) })
		own := few.receipts
		few.receipts = wrong.receipts
		refuse("another plan's receipts", "AccessDenied", few)
		few.key, few.receipts = "data/a/2", own
		refuse("another key's plan", "AccessDenied", few)
		few.key, few.receipts = "data/a/1", slices.Repeat(own, 2)
		refuse("too few shards", "collected", few)
		c.expectAbsent("data/a/1")
		waitStored(0)

		c.uploadAs(code, "data/a/1", data, key.ForWorker("owner"))
		c.nodes[1].s3 = c.client
		c.expect(1, map[string][]byte{"data/a/1": data})
	})
}

func TestAShardThatMissesItsCommitIsNeverUsed(t *testing.T) {
	c := startCoded(t, 9)
	c.objects["key"] = content(1, packSize)
	u := c.plan(erasure.Narrow, "key", c.objects["key"])
	u.shards[0] = content(2, len(u.shards[0]))
	u.receipts = u.send(erasure.Narrow.Shards()).receipts[1:]
	c.eventually("finish", func() error { return u.finish(0) })
	c.expectAll()
}

func TestANodeCodesAnObjectForItsClientWhileADiskHangs(t *testing.T) {
	var hang sync.RWMutex
	c := startCoded(t, 9, func(n *testNode) {
		if n.cfg.Name == "store-0" {
			n.env.fs = hungFS(n.disk, &hang, func(op errorfs.Op) bool { return strings.Contains(op.Path, "/shards/") })
		}
	})
	c.objects["key"] = content(1, packSize)
	u := c.plan(erasure.Narrow, "key", c.objects["key"])
	put := func(data []byte) error {
		answer, err := c.request(0, http.MethodPut, "key?whole", http.Header{blob.TokenHeader: {u.layout.Token}}, data)
		if u.receipts = answer.Values(blob.ReceiptHeader); err == nil && len(u.receipts) != erasure.Narrow.Quorum() {
			err = fmt.Errorf("%d receipts", len(u.receipts))
		}
		return err
	}
	c.expectRefusal("a shorter object", "InvalidArgument", func() error { return put(c.objects["key"][:100]) })
	hang.Lock()
	resume := sync.OnceFunc(hang.Unlock)
	defer resume()
	c.eventually("put", func() error { return put(c.objects["key"]) })
	resume()
	c.eventually("finish", func() error { return u.finish(1) })
	c.expectAll()
}
