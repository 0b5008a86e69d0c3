package e2b

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
)

// defaultTag is E2B's name for [spec.DefaultTag].
const defaultTag = "default"

func ownTag(tag string) string {
	if tag == defaultTag {
		return spec.DefaultTag
	}
	return tag
}

func theirTag(tag string) string {
	if tag == spec.DefaultTag {
		return defaultTag
	}
	return tag
}

func ownTags(tags []string) (own []string) {
	for _, tag := range tags {
		own = append(own, ownTag(tag))
	}
	return own
}

func ownReference(reference string) string {
	if name, tag, tagged := strings.Cut(reference, ":"); tagged {
		return name + ":" + ownTag(tag)
	}
	return reference
}

// template returns the tenant's with that reference, or nil. A template's ID is its name.
func (t tenant) template(ctx context.Context, reference string) (*v1.Template, error) {
	if _, _, err := spec.ParseTemplate(reference); err != nil {
		return nil, nil //nolint:nilerr // It may name something else.
	}
	found, err := t.stet.Template(ctx, ownReference(reference))
	if isNotFound(err) || connect.CodeOf(err) == connect.CodeUnimplemented { // A leader of version 6 has none.
		return nil, nil
	}
	return found, err
}

// tagsOf returns all of the template in a request's path.
func (t tenant) tagsOf(r *http.Request) (tags []*v1.Template, err error) {
	name, tag, invalid := spec.ParseTemplate(ownReference(r.PathValue("id")))
	if invalid == nil {
		tags, err = t.stet.Templates(r.Context(), name)
	}
	if tags = slices.DeleteFunc(tags, func(t *v1.Template) bool { return tag != "" && t.Tag != tag }); err == nil && len(tags) == 0 {
		err = rpc.Errorf(connect.CodeNotFound, "template %.80q was not found", r.PathValue("id"))
	}
	return tags, err
}

// describeTemplate has what any reply says of one, given its tags.
func describeTemplate(tags []*v1.Template) map[string]any {
	byAge := func(a, b *v1.Template) int { return a.Created.AsTime().Compare(b.Created.AsTime()) }
	newest, builds := slices.MaxFunc(tags, byAge), map[string]bool{}
	shown := newest
	for _, t := range tags {
		if builds[t.Build] = true; t.Tag == spec.DefaultTag {
			shown = t
		}
	}
	build := map[string]any{
		"buildID": shown.Build, "status": "ready", "cpuCount": max(1, int(shown.Cpus)), "memoryMB": cmp.Or(shown.MemoryBytes, spec.DefaultMemory) >> 20,
		"diskSizeMB": spec.DefaultDisk >> 20, "envdVersion": envdVersion, "createdAt": shown.Created.AsTime(), "updatedAt": shown.Created.AsTime(),
	}
	d := maps.Clone(build)
	maps.Copy(d, map[string]any{
		"templateID": shown.Template, "names": []string{shown.Template}, "aliases": []string{shown.Template}, "public": false, "isDefault": false,
		"buildStatus": "ready", "buildCount": len(builds), "spawnCount": 0, "createdAt": slices.MinFunc(tags, byAge).Created.AsTime(), "updatedAt": newest.Created.AsTime(),
	})
	if shown.Tag == spec.DefaultTag {
		d["defaultBuild"] = build
	}
	return d
}

func (t tenant) describeTemplate(r *http.Request) (reply, error) {
	tags, err := t.tagsOf(r)
	if err != nil {
		return reply{}, err
	}
	return reply{status: http.StatusOK, body: describeTemplate(tags)}, nil
}

// listTemplates pages by name.
func (t tenant) listTemplates(r *http.Request) (reply, error) {
	all, err := t.stet.Templates(r.Context(), "")
	limit, _ := strconv.Atoi(r.URL.Query().Get("limit")) // Without one, all are listed.
	list, answer := []any{}, reply{status: http.StatusOK}
	for len(all) > 0 && answer.next == "" {
		name := all[0].Template
		count := slices.IndexFunc(append(all, &v1.Template{}), func(t *v1.Template) bool { return t.Template != name })
		if name > r.URL.Query().Get("nextToken") {
			list = append(list, describeTemplate(all[:count]))
		}
		if all = all[count:]; len(list) == limit && limit > 0 && len(all) > 0 {
			answer.next = name
		}
	}
	answer.body = list
	return answer, err
}

// describePart serves the paths that the standard library's patterns cannot tell apart.
func (t tenant) describePart(r *http.Request) (reply, error) {
	if r.PathValue("id") == "aliases" {
		r.SetPathValue("id", r.PathValue("part"))
		return t.describeTemplate(r)
	} else if r.PathValue("part") != "tags" {
		return reply{}, unsupported(fmt.Sprintf("a template's %.40q", r.PathValue("part")))
	}
	tags, err := t.tagsOf(r)
	list := []any{}
	for _, t := range tags {
		list = append(list, map[string]any{"tag": theirTag(t.Tag), "buildID": t.Build, "createdAt": t.Created.AsTime().Truncate(time.Millisecond)})
	}
	return reply{status: http.StatusOK, body: list}, err
}

func (t tenant) assignTags(r *http.Request) (reply, error) {
	var options struct {
		Target string
		Tags   []string
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	tagged, err := t.stet.TagTemplate(r.Context(), ownReference(options.Target), ownTags(options.Tags)...)
	return reply{status: http.StatusCreated, body: map[string]any{"buildID": tagged.GetBuild(), "tags": options.Tags}}, err
}

func (t tenant) removeTags(r *http.Request) (reply, error) {
	var options struct {
		Name string
		Tags []string
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	} else if len(options.Tags) == 0 {
		return reply{}, invalid("no tag: give one")
	}
	_, err := t.stet.RemoveTemplate(r.Context(), ownReference(options.Name), ownTags(options.Tags)...)
	return done, err
}

// deleteTemplate deletes the snapshots with that ID or name or, if there are none, the template.
func (t tenant) deleteTemplate(r *http.Request) (reply, error) {
	answer, err := t.deleteSnapshot(r)
	if _, _, noTemplate := spec.ParseTemplate(r.PathValue("id")); isNotFound(err) && noTemplate == nil {
		if _, failure := t.stet.RemoveTemplate(r.Context(), ownReference(r.PathValue("id"))); !isNotFound(failure) && connect.CodeOf(failure) != connect.CodeUnimplemented {
			return done, failure
		}
	}
	return answer, err
}
