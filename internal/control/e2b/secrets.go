package e2b

import (
	"cmp"
	"net/http"
	"slices"
	"strings"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// secretReference begins what stands for a secret in a rule.
const secretReference = "${e2b.secrets."

// hostsKey is the metadata that binds a secret to hosts, with commas between them. The protocol has no field for those.
const hostsKey = "hosts"

func describeSecret(s *v1.Secret, placeholder bool) any {
	d := map[string]any{
		"secretID": s.Id, "name": s.Name, "currentVersion": s.Version, "metadata": s.Labels, "randomizedPlaceholder": false,
		"createdAt": s.Created.AsTime().Truncate(time.Millisecond), "updatedAt": s.Updated.AsTime().Truncate(time.Millisecond),
	}
	if s.Labels == nil {
		d["metadata"] = struct{}{}
	}
	if placeholder {
		d["placeholder"] = secretReference + s.Name + "}"
	}
	return d
}

// setSecret makes a secret or, if the path names one, gives that another value.
func (t tenant) setSecret(r *http.Request) (reply, error) {
	var options struct {
		Name, Value           string
		Metadata              map[string]string
		RandomizedPlaceholder bool
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	} else if options.RandomizedPlaceholder {
		return reply{}, unsupported("randomizedPlaceholder")
	}
	exists := r.PathValue("id") != ""
	req := &v1.SetSecretRequest{Secret: cmp.Or(r.PathValue("id"), strings.ToLower(options.Name)), Value: options.Value, Exists: &exists, FirstRuleBinds: true}
	if options.Metadata != nil {
		req.Labels = &v1.SecretLabels{Values: options.Metadata}
		req.Hosts = strings.Fields(strings.ReplaceAll(options.Metadata[hostsKey], ",", " "))
	}
	s, err := t.stet.SetSecretWith(r.Context(), req)
	if err != nil {
		return reply{}, err
	} else if exists {
		return reply{status: http.StatusOK, body: describeSecret(s, false)}, nil
	}
	return reply{status: http.StatusCreated, body: describeSecret(s, true)}, nil
}

func (t tenant) getSecret(r *http.Request) (reply, error) {
	s, err := t.stet.Secret(r.Context(), r.PathValue("id"))
	if err != nil {
		return reply{}, err
	}
	return reply{status: http.StatusOK, body: describeSecret(s, r.URL.Query().Get("includePlaceholder") != "false")}, nil
}

func (t tenant) deleteSecret(r *http.Request) (reply, error) {
	return done, t.stet.RemoveSecret(r.Context(), r.PathValue("id"))
}

// listSecrets has the name of a page's first secret as its token.
func (t tenant) listSecrets(r *http.Request) (reply, error) {
	query := r.URL.Query()
	limit, err := pageLimit(query)
	if err != nil {
		return reply{}, err
	}
	all, err := t.stet.Secrets(r.Context())
	all = slices.DeleteFunc(all, func(s *v1.Secret) bool { return s.Name < query.Get("nextToken") })
	items, next := []any{}, ""
	if len(all) > limit {
		all, next = all[:limit], all[limit].Name
	}
	for _, s := range all {
		items = append(items, describeSecret(s, true))
	}
	return reply{http.StatusOK, items, next}, err
}
