package e2b

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

const defaultPage, maxPage = 100, 1000

// position sorts as actors' starts do, and is the token of the page that begins with this one.
func position(a *v1.Actor) string {
	return fmt.Sprintf("%019d-%s", a.Created.AsTime().UnixNano(), a.Id)
}

var positionPattern = regexp.MustCompile(`^\d{19}-[0-9a-f]+$`)

// actors returns the tenant's whose names have a prefix and that have the labels, newest first.
func (t tenant) actors(ctx context.Context, prefix string, labels map[string]string) (found []*v1.Actor, _ error) {
	for a, err := range t.stet.ListLabelled(ctx, labels, prefix, 0) {
		if err != nil {
			return nil, err
		} else if !strings.HasPrefix(a.Name, prefix) {
			break
		} else if !(sandbox{actor: a}).ended() {
			found = append(found, a)
		}
	}
	slices.SortFunc(found, func(a, b *v1.Actor) int {
		return cmp.Or(b.Created.AsTime().Compare(a.Created.AsTime()), cmp.Compare(b.Id, a.Id))
	})
	return found, nil
}

// page answers with the part of a result of [tenant.actors] that a query asks for.
func page(all []*v1.Actor, query url.Values, describe func(*v1.Actor) any) (reply, error) {
	limit, err := pageLimit(query)
	if err != nil {
		return reply{}, err
	}
	before, known := map[string]int{"": 1, "desc": 1, "asc": -1}[query.Get("order")]
	if !known {
		return reply{}, invalid("invalid order %.40q: use asc or desc", query.Get("order"))
	} else if before < 0 {
		slices.Reverse(all)
	}
	if from := query.Get("nextToken"); positionPattern.MatchString(from) {
		all = slices.DeleteFunc(all, func(a *v1.Actor) bool { return strings.Compare(position(a), from) == before })
	} else if from != "" {
		return reply{}, invalid("invalid nextToken: pass one that came with a page")
	}
	items, next := []any{}, ""
	if len(all) > limit {
		all, next = all[:limit], position(all[limit])
	}
	for _, a := range all {
		items = append(items, describe(a))
	}
	return reply{http.StatusOK, items, next}, nil
}

func pageLimit(query url.Values) (int, error) {
	limit, err := strconv.Atoi(cmp.Or(query.Get("limit"), strconv.Itoa(defaultPage)))
	if err != nil || limit < 1 || limit > maxPage {
		return 0, invalid("invalid limit %.40q: use 1 to %d", query.Get("limit"), maxPage)
	}
	return limit, nil
}

// metadataFilter reads a query within a query, whose keys and values the packages have escaped once more.
func metadataFilter(text string) (map[string]string, error) {
	pairs, err := url.ParseQuery(text)
	labels := map[string]string{}
	for key, values := range pairs {
		key, keyErr := url.PathUnescape(key)
		value, valueErr := url.PathUnescape(values[0])
		labels[strings.ToValidUTF8(key, "\uFFFD")], err = strings.ToValidUTF8(value, "\uFFFD"), cmp.Or(err, keyErr, valueErr)
	}
	if err != nil {
		return nil, invalid("invalid metadata %.80q: write KEY=VALUE&KEY=VALUE, escaped as in a URL", text)
	}
	return labels, nil
}

func (t tenant) list(r *http.Request) (reply, error) {
	query := r.URL.Query()
	labels, err := metadataFilter(query.Get("metadata"))
	if err != nil {
		return reply{}, err
	}
	if template := query.Get("template"); template != "" {
		labels[templateLabel] = strings.ToValidUTF8(template, "\uFFFD")
	}
	after, err := time.Parse(time.RFC3339, cmp.Or(query.Get("startedAfter"), "1970-01-01T00:00:00Z"))
	if err != nil {
		return reply{}, invalid("invalid startedAfter: write it like 2030-01-31T12:00:00Z")
	}
	anyState := "running,paused"
	if r.URL.Path == "/sandboxes" {
		anyState = "running"
	}
	states := strings.Split(cmp.Or(strings.Join(query["state"], ","), anyState), ",")
	if slices.ContainsFunc(states, func(s string) bool { return s != "running" && s != "paused" }) {
		return reply{}, invalid("invalid state: use running or paused")
	}
	found, err := t.actors(r.Context(), address.SandboxPrefix, labels)
	if err != nil {
		return reply{}, err
	}
	found = slices.DeleteFunc(found, func(a *v1.Actor) bool {
		b := sandbox{actor: a}
		_, ours := address.ParseSandboxID(b.id())
		return !ours || b.exited() || !slices.Contains(states, b.state()) || a.Created.AsTime().Before(after)
	})
	return page(found, query, func(a *v1.Actor) any {
		d := sandbox{tenant: t, actor: a}.description()
		d.AccessToken = ""
		return d
	})
}
