package clustertest

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/snapshot/packstore"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// plantTemplates gives the owner and the default tenant a template, a build and files, all named hidden. Stand-in workers can build none.
// It returns what checks that they still have those.
func (c *cluster) plantTemplates(owner *client.Client) (verify func()) {
	store := templates.New(packstore.New(c.store))
	for _, tenant := range []string{"owner", ""} {
		for kind, value := range map[templates.Kind]proto.Message{
			templates.Tags:   &v1.ListTemplatesResponse{Templates: []*v1.Template{{Template: "hidden", Tag: "latest", Image: "private"}}},
			templates.Builds: &v1.StoredBuild{Build: &v1.Build{State: "error", Error: "private"}},
			templates.Inputs: &v1.BuildFiles{},
		} {
			check(c.t, store.Put(c.ctx, kind, tenant, "hidden", must(proto.Marshal(value))(c.t), templates.File{}))
		}
	}
	return func() {
		for _, user := range []*client.Client{owner, c.Client} {
			tags := must(user.Templates(c.ctx, ""))(c.t)
			build, files := must(user.Build(c.ctx, "hidden", 0))(c.t), must(user.HasBuildFiles(c.ctx, "hidden"))(c.t)
			equal(c.t, fmt.Sprint(len(tags), " ", tags[0].Image, " ", build.Error, " ", files), "1 private private true")
		}
	}
}

// aimAtTemplate sets the name of the template, the build or the files in a request of the TemplateService.
func aimAtTemplate(m protoreflect.Message, name string) {
	if steps := m.Descriptor().Fields().ByName("steps"); steps != nil { // No build is to begin.
		m.Clear(steps)
	}
	for _, field := range []protoreflect.Name{"template", "id", "digest", "request_id"} {
		if found := m.Descriptor().Fields().ByName(field); found != nil {
			m.Set(found, protoreflect.ValueOfString(name))
		}
	}
}

// findsNoTemplate reports whether the reply to such a request is that for a tenant which has nothing.
func findsNoTemplate(method protoreflect.Name, name, reply string) bool {
	if strings.Contains(name, "/") && method != "PruneBuildCache" {
		return strings.Contains(reply, "invalid_argument")
	}
	want, known := map[protoreflect.Name]string{
		"UploadBuildFiles": `"digest"`, "GetBuildFiles": "no files have", "PruneBuildCache": "{}",
		"StartBuild": "the Dockerfile", "ReserveBuild": `"waiting"`, "GetBuild": "no build has", "CancelBuild": "no build has",
		"GetTemplate": "no template is", "ListTemplates": "{}", "TagTemplate": "no template is", "RemoveTemplate": "no template is",
	}[method]
	return known && strings.Contains(reply, want) && !strings.Contains(reply, "private")
}
