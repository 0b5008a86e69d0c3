package placement

import "github.com/stet-run/stet/internal/base/spec"

// ImageUsers returns, for each build of an image that any actor has, the name of one such actor: a tenant's own if there is one.
func (s *Scheduler) ImageUsers(tenant string) map[string]string {
	users := map[string]string{}
	for _, a := range s.actors {
		if a.Spec.Image != "" && (users[a.Spec.ImageBuild()] == "" || spec.Tenant(a.Spec.Name) == tenant) {
			users[a.Spec.ImageBuild()] = a.Spec.Name
		}
	}
	return users
}
