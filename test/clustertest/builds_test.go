package clustertest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

func (c *cluster) buildRecords() *templates.Store {
	return templates.New(packstore.New(c.store).WithKeys(keyring.NewCluster(c.keys...)))
}

func (c *cluster) plantRecord(kind templates.Kind, name string, value proto.Message) {
	check(c.t, c.buildRecords().Put(c.ctx, kind, "", name, must(proto.Marshal(value))(c.t), templates.File{}))
}

// inheritBuild has the leader find a build that another has left, and returns its end. Its base does not exist.
func (c *cluster) inheritBuild(id string, stored *v1.StoredBuild) (ended *v1.Build) {
	stored.Request = &v1.BuildRequest{RequestId: id, Template: "t", Dockerfile: []byte("FROM sha256:" + strings.Repeat("0", 64))}
	stored.Build = &v1.Build{Id: id, State: "building"}
	c.plantRecord(templates.Builds, id, stored)
	c.eventually("the build ends", func() bool {
		ended = must(c.Build(c.ctx, id, 0))(c.t)
		return ended.State != "building"
	})
	return ended
}

func TestABuildUnderWhichLeadersKeepDyingIsGivenUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	contains(t, c.inheritBuild("fifth", &v1.StoredBuild{Stalls: 3}).Error, "no image has the id")
	record := must(c.buildRecords().Get(c.ctx, templates.Builds, "", "fifth"))(t)
	var counted v1.StoredBuild
	check(t, proto.Unmarshal(record.Value, &counted))
	contains(t, c.inheritBuild("sixth", &v1.StoredBuild{Stalls: counted.Stalls}).Error, "has lost 5 controllers")
}

func TestABuildThatHasSwappedItsTagIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	c, started := newCluster(t, 1, 1), timestamppb.New(time.Unix(1e9, 0))
	c.plantRecord(templates.Tags, "t", &v1.ListTemplatesResponse{Templates: []*v1.Template{{Template: "t", Tag: "latest", Image: "made", Build: "b", BuildStarted: started}}})
	equal(t, c.inheritBuild("b", &v1.StoredBuild{Started: started}).GetTemplate().GetImage(), "made")
	contains(t, c.inheritBuild("b", &v1.StoredBuild{Started: timestamppb.Now()}).Error, "no image has the id") // That is another build with the same id.
}

func TestReservedBuildsCountInTheQuotaUntilTheyArePruned(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, 1)
	must(c.SetQuota(c.ctx, "default", &v1.Amounts{StoredBytes: 1 << 20}))(t)
	reserve := func(i int) error {
		return errOf(c.ReserveBuild(c.ctx, &v1.BuildRequest{RequestId: fmt.Sprint(i), Template: "t", Dockerignore: make([]byte, 600<<10)}))
	}
	check(t, reserve(1))
	equal(t, connect.CodeOf(reserve(2)), connect.CodeResourceExhausted)
	check(t, reserve(1)) // A repetition needs no room.
	must(c.PruneBuildCache(c.ctx))(t)
	check(t, reserve(2))
}
