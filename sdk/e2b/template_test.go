package e2b

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

// build sends a recipe as the packages do, and returns the build's last status.
func (u user) build(c *localtest.Cluster, options, recipe string) (status string) {
	var b struct{ TemplateID, BuildID string }
	check(u.t, json.Unmarshal([]byte(u.want("POST /v3/templates", options, 202, "")), &b))
	path := "/templates/" + b.TemplateID + "/builds/" + b.BuildID
	u.want("GET "+path+"/status", "", 200, `"waiting"`)
	u.want("POST /v2"+path, recipe, 202, "")
	c.Eventually(func() error {
		if status = u.want("GET "+path+"/status", "", 200, ""); strings.Contains(status, `"status":"building"`) {
			return errors.New(status)
		}
		return nil
	})
	return status
}

func testTemplateBuilds(c *localtest.Cluster, u user) {
	image := addImage(c, u, "build", oci.Config{Env: []string{"PATH=/opt/tools:/bin", "HOME=/root"}})
	var files bytes.Buffer
	packed := gzip.NewWriter(&files)
	archive := tar.NewWriter(packed)
	check(u.t, archive.WriteHeader(&tar.Header{Name: "app/note", Mode: 0o644, Size: 6}))
	fmt.Fprint(archive, "copied")
	check(u.t, errors.Join(archive.Close(), packed.Close()))

	var offer struct{ URL string }
	check(u.t, json.Unmarshal([]byte(u.want("GET /templates/my/files/abc", "", 201, `"present":false`)), &offer))
	behindGateway := u
	behindGateway.header = map[string]string{"X-Forwarded-Proto": "https"}
	domain := u.create("").box.Domain
	behindGateway.want("GET http://api."+domain+"/templates/my/files/abc", "", 201, `"url":"https://api.`+domain+"/uploads/abc?")
	keyless := user{t: u.t, web: u.web}
	keyless.want("PUT "+strings.Replace(offer.URL, "/abc?", "/abd?", 1), files.String(), 401, "not valid")
	keyless.want("PUT "+offer.URL, files.String()[:files.Len()-4], 400, "archive")
	u.want("GET /templates/my/files/abc", "", 201, `"present":false`)
	keyless.want("PUT "+offer.URL, files.String(), 200, "")
	u.want("GET /templates/my/files/abc", "", 201, `"present":true`)

	u.want("GET /templates/aliases/my", "", 404, "")
	status := u.build(c, `{"name":"my","memoryMB":512}`, `{"fromImage":"`+image+`","startCmd":"echo started >up; sleep 1d","readyCmd":"test -s up","steps":[
		{"type":"COPY","args":["app","app","",""],"filesHash":"abc","gzip":true},{"type":"RUN","args":["echo $(id -un) $PWD $PATH"]},
		{"type":"USER","args":["ada"]},{"type":"WORKDIR","args":["/w"]},{"type":"ENV","args":["A","b c"]}]}`)
	if !strings.Contains(status, `"status":"ready"`) || !strings.Contains(status, `"user /home/user /opt/tools:/bin:/usr/games"`) {
		u.t.Fatal(status)
	}
	u.want("GET /templates/aliases/my", "", 200, `"templateID":"my"`)
	u.want("POST /templates/tags", `{"target":"my:default","tags":["prod"]}`, 201, "")
	u.want("POST /templates/tags", `{"target":"my","tags":[":prod"]}`, 400, "invalid")
	box := u.create(`{"templateID":"my:prod"}`)
	box.want("GET /sandboxes/{id}", "", 200, `"memoryMB":512`)
	box.login("echo $(id -un) $HOME $A $(cat up /home/user/app/note) $(stat -c %U /home/user/app/note)", nil).want("ada /home/ada b c started copied user\nexit status 0")

	if status := u.build(c, `{"name":"my"}`, `{"fromTemplate":"my","steps":[{"type":"RUN","args":["exit 3"]}]}`); !strings.Contains(status, `exit code 3","step":"1"`) {
		u.t.Error(status)
	}
	u.want("POST /v2/templates/my/builds/b", `{"fromImage":"a","fromImageRegistry":{"type":"aws"}}`, 501, "aws")
	u.want("DELETE /templates/tags", `{"name":"my","tags":["prod"]}`, 204, "")
	u.want("GET /templates/my/tags", "", 200, `"tag":"default"}]`)
	u.want("DELETE /templates/my", "", 204, "")
	u.want("GET /v2/templates", "", 200, "[]")
}
