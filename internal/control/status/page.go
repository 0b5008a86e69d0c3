package status

import (
	"cmp"
	"context"
	_ "embed"
	"html/template"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

// maxNodes bounds the nodes on the page.
const maxNodes = 100

//go:embed page.html
var pageText string

var page = template.Must(template.New("").Funcs(template.FuncMap{
	"problem": Problem, "span": Span, "atRisk": AtRisk, "bytes": size, "shortages": Shortages,
}).Parse(pageText))

// Span writes a duration to two or three digits, or as "-" if it is unset.
func Span(m *durationpb.Duration) string {
	switch d := m.AsDuration(); {
	case m == nil:
		return "-"
	case d < time.Second:
		return d.Round(100 * time.Microsecond).String()
	case d < time.Minute:
		return d.Round(100 * time.Millisecond).String()
	default:
		return d.Round(time.Second).String()
	}
}

// A view is what the page shows.
type view struct {
	*v1.OverviewResponse
	Err           error
	At            string
	Shown, Drains []*v1.NodeOverview
	Ready         int
}

func newView(o *v1.OverviewResponse, err error) view {
	v := view{OverviewResponse: o, Err: err, At: time.Now().Format(time.TimeOnly), Shown: slices.Clone(o.GetNodes())}
	for _, n := range v.Shown {
		switch n.Node.State {
		case "ready":
			v.Ready++
		case "draining", "drained":
			v.Drains = append(v.Drains, n)
		}
	}
	if len(v.Shown) > maxNodes {
		well := func(n *v1.NodeOverview) int {
			if n.Node.State == "ready" && n.Risk.GetBlocked() == 0 {
				return 1
			}
			return 0
		}
		slices.SortStableFunc(v.Shown, func(a, b *v1.NodeOverview) int {
			return cmp.Or(well(a)-well(b), cmp.Compare(b.Risk.GetOldest().AsDuration(), a.Risk.GetOldest().AsDuration()))
		})
		v.Shown = v.Shown[:maxNodes]
	}
	return v
}

// Page serves what read returns as a page that reloads itself. It runs no script and loads nothing else.
func Page(read func(context.Context) (*v1.OverviewResponse, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), 15*time.Second)
		defer cancel()
		v := newView(read(ctx))
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Refresh", "2")
		_ = page.Execute(w, v) // It fails only if the browser has left.
	})
}
