package store

import (
	"bytes"
	"context"
	"time"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/store/catalog"
)

// revocationReader returns a chore that learns of revoked credentials. While their list cannot be read, what is known stands.
func (n *node) revocationReader(name string) func() {
	key, known := catalog.ObjectKey(n.cfg.Bucket, name), ""
	return func() {
		ctx, cancel := context.WithTimeout(n.local.Ctx, 10*time.Second)
		defer cancel()
		o, err := n.data.Get(ctx, key)
		var data bytes.Buffer
		if err != nil || o.ETag == known || n.data.Read(ctx, key, o, 0, o.Size, &data) != nil {
			n.cfg.Identity.Revoke(nil) // Its file may have yet to be written.
			return
		}
		list, err := pki.ParseRevocations(data.Bytes())
		if err != nil {
			n.local.Log.Error("cannot read the revoked credentials", "key", name, "error", err)
		}
		known = o.ETag
		n.cfg.Identity.Revoke(list)
	}
}
