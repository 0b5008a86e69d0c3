package e2e

import (
	"archive/tar"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/cli/local/localtest"
	"github.com/stet-run/stet/internal/host/image/imagetest"
)

func TestAnImageKeepsItsFilesTimes(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, "--workers=1")
	layer, want := imagetest.Programs(t, "sleep", "stat"), ""
	stat := []string{"exec", "a", "--", "/bin/stat", "-c", "%.9Y"}
	for i, at := range []time.Time{time.Unix(0, 0), time.Unix(3, 0), time.Unix(-86400, 0), time.Unix(1<<31-1, 5), time.Unix(1<<31, 0), time.Unix(1<<32+7, 999999999), time.Unix(12e9, 0)} {
		file := fmt.Sprint("odd \"\n", i)
		dir := imagetest.Link(tar.TypeDir, file+"dir", "")
		for _, e := range []imagetest.Entry{dir, imagetest.File(dir.Name+"/file", "x"), imagetest.Link(tar.TypeLink, file+"hard", dir.Name+"/file"), imagetest.Link(tar.TypeSymlink, file+"soft", "none")} {
			e.ModTime, e.Format = at, tar.FormatPAX
			layer, stat = append(layer, e), append(stat, "/"+e.Name)
			want += fmt.Sprintf("%d.%09d\n", at.Unix(), at.Nanosecond())
		}
	}
	archive := filepath.Join(t.TempDir(), "image.tar")
	must(t, tarball.WriteToFile(archive, name.MustParseReference("test"), imagetest.New(t, oci.Config{}, layer)))
	c.Run("run", "--name", "a", "--image", archive, "--", "/bin/sleep", "infinity")
	if got := c.Run(stat...); strings.TrimSpace(got) != strings.TrimSpace(want) {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}
