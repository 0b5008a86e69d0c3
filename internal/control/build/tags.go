package build

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/caller"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/control/request/ledger"
	"github.com/stet-run/stet/internal/snapshot/templates"
)

// maxTags bounds those of one template, which are all in its record.
const maxTags = 256

// maxTagsBytes bounds that record, and maxListed the list of all of a tenant's templates.
const maxTagsBytes, maxListed = 1 << 20, 32 << 20

// parse returns a template's name, and the tags in its reference and in more.
func parse(reference string, more []string) (name string, tags []string, _ error) {
	name, tag, err := spec.ParseTemplate(reference)
	if tag != "" {
		tags = []string{tag}
	}
	for i := 0; i < len(more) && err == nil; i++ {
		_, _, err = spec.ParseTemplate(name + ":" + more[i])
	}
	if err != nil {
		return "", nil, connect.NewError(connect.CodeInvalidArgument, err)
	} else if len(more) > maxTags {
		return "", nil, invalid("there are %d tags: use at most %d", len(more), maxTags)
	}
	return name, append(tags, more...), nil
}

// tagsFor returns the name of a build's template, and at least one tag.
func tagsFor(r *v1.BuildRequest) (name string, tags []string, err error) {
	name, tags, err = parse(r.Template, r.Tags)
	if len(tags) == 0 {
		tags = []string{spec.DefaultTag}
	}
	return name, tags, err
}

// eachTag returns what calls visit with each tag in a record.
func eachTag(visit func(tenant string, t *v1.Template)) func(templates.Record) error {
	return func(r templates.Record) error {
		tags, err := tagsIn(r)
		for _, t := range tags {
			visit(r.Tenant, t)
		}
		return err
	}
}

func tagsIn(r templates.Record) ([]*v1.Template, error) {
	var all v1.ListTemplatesResponse
	err := proto.Unmarshal(r.Value, &all)
	return all.Templates, err
}

func (s *Service) tagsOf(ctx context.Context, name string) ([]*v1.Template, error) {
	ctx, cancel := context.WithTimeout(ctx, request.StoreTimeout)
	defer cancel()
	r, err := s.config.Store.Get(ctx, templates.Tags, caller.Tenant(ctx), name)
	if err != nil {
		return nil, err
	}
	return tagsIn(r)
}

// retag has edit change all tags of a template, in one swap.
func (s *Service) retag(ctx context.Context, name string, edit func([]*v1.Template) ([]*v1.Template, error)) error {
	ctx, cancel := context.WithTimeout(ctx, request.Patience)
	defer cancel()
	return s.config.Store.Update(ctx, templates.Tags, caller.Tenant(ctx), name, func(r *templates.Record) error {
		tags, err := tagsIn(*r)
		if err == nil {
			tags, err = edit(tags)
		}
		if err != nil {
			return err
		} else if len(tags) > maxTags {
			return rpc.Errorf(connect.CodeFailedPrecondition, "%s would have over %d tags: remove some", name, maxTags)
		}
		slices.SortFunc(tags, func(a, b *v1.Template) int { return strings.Compare(a.Tag, b.Tag) })
		before := len(r.Value)
		r.Value, err = proto.Marshal(&v1.ListTemplatesResponse{Templates: tags})
		if size := len(r.Value); size > maxTagsBytes && size > before {
			return rpc.Errorf(connect.CodeFailedPrecondition, "the tags of %s would take over %d bytes: use fewer, or a shorter WORKDIR and USER", name, maxTagsBytes)
		}
		return err
	})
}

// tag has tags name what t describes, and returns that under the first. If mayReplace is not nil, that can refuse for what a tag names now.
func (s *Service) tag(ctx context.Context, t *v1.Template, name string, tags []string, mayReplace func(*v1.Template) error) (first *v1.Template, _ error) {
	// A use foils each removal that has looked for the image's tags before it. The first spares the swap an image that is gone.
	use := func() error { _, err := s.config.Client.Image(asCaller(ctx), t.Image); return err }
	if err := use(); err != nil {
		return nil, err
	}
	err := s.retag(ctx, name, func(all []*v1.Template) ([]*v1.Template, error) {
		for _, old := range all {
			if mayReplace == nil || !slices.Contains(tags, old.Tag) {
				continue
			}
			if err := mayReplace(old); err != nil {
				return nil, err
			}
		}
		for _, tag := range slices.Backward(tags) {
			first = proto.CloneOf(t)
			first.Template, first.Tag = name, tag
			all = append(slices.DeleteFunc(all, func(old *v1.Template) bool { return old.Tag == tag }), first)
		}
		return all, nil
	})
	if err != nil {
		return nil, err
	}
	return first, use()
}

func errNoTemplate(reference string) error {
	return rpc.Errorf(connect.CodeNotFound, "no template is named %s: build it with stet template build", reference)
}

// Resolve returns the caller's template with a name, and perhaps a tag.
func (s *Service) Resolve(ctx context.Context, reference string) (*v1.Template, error) {
	name, tags, err := parse(reference, nil)
	if err != nil {
		return nil, err
	}
	all, err := s.tagsOf(ctx, name)
	wanted := append(tags, spec.DefaultTag)[0]
	if i := slices.IndexFunc(all, func(t *v1.Template) bool { return t.Tag == wanted }); i >= 0 {
		return all[i], nil
	}
	return nil, cmp.Or(err, errNoTemplate(name+":"+wanted))
}

// Tagged returns the reference of a template for each image that one names, by its tenant and id. It covers the caller's tenant, or all.
func (s *Service) Tagged(ctx context.Context, all bool) (map[[2]string]string, error) {
	tagged := map[[2]string]string{}
	visit := eachTag(func(tenant string, t *v1.Template) {
		key, reference := [2]string{tenant, t.Image}, t.Template+":"+t.Tag
		tagged[key] = min(cmp.Or(tagged[key], reference), reference)
	})
	if all {
		return tagged, s.config.Store.EachOfAll(ctx, templates.Tags, visit)
	}
	return tagged, s.config.Store.Each(ctx, templates.Tags, caller.Tenant(ctx), visit)
}

// GetTemplate implements the API.
func (s *Service) GetTemplate(ctx context.Context, req *connect.Request[v1.TemplateRequest]) (*connect.Response[v1.Template], error) {
	t, err := s.Resolve(ctx, req.Msg.Template)
	return connect.NewResponse(t), err
}

// ListTemplates implements the API.
func (s *Service) ListTemplates(ctx context.Context, req *connect.Request[v1.TemplateRequest]) (*connect.Response[v1.ListTemplatesResponse], error) {
	res := connect.NewResponse(&v1.ListTemplatesResponse{})
	if req.Msg.Template != "" {
		name, _, err := parse(req.Msg.Template, nil)
		if err == nil {
			res.Msg.Templates, err = s.tagsOf(ctx, name)
		}
		return res, err
	}
	ctx, cancel := context.WithTimeout(ctx, request.Patience)
	defer cancel()
	leave, err := s.records.enter(ctx, caller.Tenant(ctx))
	if err != nil {
		return nil, err
	}
	defer leave()
	size := 0
	err = s.config.Store.Each(ctx, templates.Tags, caller.Tenant(ctx), func(r templates.Record) error {
		size += len(r.Value)
		if size > maxListed {
			return rpc.Errorf(connect.CodeResourceExhausted, "the list of templates is over %d MiB: name one", maxListed>>20)
		}
		tags, err := tagsIn(r)
		res.Msg.Templates = append(res.Msg.Templates, tags...)
		return err
	})
	slices.SortStableFunc(res.Msg.Templates, func(a, b *v1.Template) int { return strings.Compare(a.Template, b.Template) })
	return res, err
}

// TagTemplate implements the API.
func (s *Service) TagTemplate(ctx context.Context, req *connect.Request[v1.TemplateRequest]) (*connect.Response[v1.Template], error) {
	return request.Once(ctx, s.config.Term.Requests, caller.Tenant(ctx), req.Msg, func(*request.Attempt) (*v1.Template, error) {
		t, err := s.Resolve(ctx, req.Msg.Template)
		if err != nil {
			return nil, err
		} else if len(req.Msg.Tags) == 0 {
			return nil, invalid("no tag: give one")
		}
		name, tags, err := parse(t.Template, req.Msg.Tags)
		if err != nil {
			return nil, err
		}
		defer s.sweep(ctx, caller.Tenant(ctx))
		return s.tag(ctx, t, name, tags, nil)
	})
}

// RemoveTemplate implements the API.
func (s *Service) RemoveTemplate(ctx context.Context, req *connect.Request[v1.TemplateRequest]) (*connect.Response[v1.ListTemplatesResponse], error) {
	return request.Once(ctx, s.config.Term.Requests, caller.Tenant(ctx), req.Msg, func(try *request.Attempt) (*v1.ListTemplatesResponse, error) {
		name, tags, err := parse(req.Msg.Template, req.Msg.Tags)
		if err != nil {
			return nil, err
		}
		named := func(t *v1.Template) bool { return len(tags) == 0 || slices.Contains(tags, t.Tag) }
		all, err := s.tagsOf(ctx, name)
		removed := slices.DeleteFunc(all, func(t *v1.Template) bool { return !named(t) })
		if err != nil || len(removed) == 0 && try.Earlier == nil {
			return nil, cmp.Or(err, errNoTemplate(req.Msg.Template))
		}
		if err = try.Mark(ctx, ledger.Mark{Build: name}); err == nil {
			err = s.retag(ctx, name, func(all []*v1.Template) ([]*v1.Template, error) { return slices.DeleteFunc(all, named), nil })
		}
		s.sweep(ctx, caller.Tenant(ctx))
		for i := 0; i < len(removed) && err == nil; i++ {
			_ = s.config.Client.RemoveImage(asCaller(ctx), removed[i].Image) // One that an actor or another tag has is collected after those.
		}
		return &v1.ListTemplatesResponse{Templates: removed}, err
	})
}
