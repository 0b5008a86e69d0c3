package clustertest

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/api/stet/v1/stetv1connect"
)

func TestASettingThatIsNotKnownIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	_, _, secret := c.tenant("")
	newer := specOf("a", "agent")
	newer.Outbound = &v1.Outbound{}
	newer.Outbound.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	refused(t, errOf(c.Run(c.ctx, newer, "", nil)), connect.CodeInvalidArgument, "does not know one of the settings")
	run := func(body string) string {
		return c.post(c.controllers[0], secret, stetv1connect.StetServiceRunProcedure, false, []byte(body))
	}
	contains(t, run(`{"spec": {"name": "a", "args": ["agent"], "outbond": {}}}`), "outbond")
	equal(t, names(c, c.Client), "")
	contains(t, run(`{"name": "a", "spec": {"name": "a", "args": ["agent"], "outbound": null}}`), "running")
}
