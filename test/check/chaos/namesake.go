package chaos

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/cli/config"
	"github.com/stet-run/stet/internal/cli/local"
	"github.com/stet-run/stet/test/check/record"
)

// namesake empties a machine, and starts it under the name of a busy worker. It must be refused, twice over.
// The record has no fault on the busy worker, so nothing excuses harm to its actors.
func namesake(s *scene) {
	_, node := s.victim()
	spare := s.other(node)
	defer s.do(func() error { return s.r.Uncordon(s.ctx, spare) })
	if s.r.Drain(s.ctx, spare, record.Patience) != nil {
		return
	}
	var info local.NodeInfo
	s.do(func() (err error) { info, err = local.Describe(s.c.dir, spare); return err })
	refusals := func() int {
		log, _ := os.ReadFile(info.Log) // One that cannot be read shows none.
		return bytes.Count(log, []byte("a worker named "+node+" is running at"))
	}
	before := refusals()
	s.do(func() error { return s.c.rename(spare, node, info) })
	s.terminateAs("namesake", spare)
	s.do(func() error {
		return s.r.Await(s.ctx, func() []string {
			if refusals() < before+2 {
				return []string{"a second " + node + " is not refused"}
			}
			return nil
		})
	})
	s.mend()
	s.fail("wipe", spare) // It boots with its own bundle again.
	s.mend()
}

// rename gives a worker's next process another name, and an empty directory.
func (c *Cluster) rename(node, name string, info local.NodeInfo) error {
	path := config.BundlePath(c.dir, node)
	settings, err := config.Load(path)
	if err != nil {
		return err
	}
	authority, err := config.OpenCluster(c.dir)
	if err != nil {
		return err
	}
	issued, err := authority.Issue(pki.Worker, name, info.Service.Addr().String())
	if err != nil {
		return err
	}
	settings.Identity, settings.S3AccessKey, settings.S3SecretKey = issued.Identity, issued.S3AccessKey, issued.S3SecretKey
	settings.Dir = filepath.Join(info.Disk, "namesake")
	return config.WritePrivate(path, settings.Encode())
}
