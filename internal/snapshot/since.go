package snapshot

import "github.com/stet-run/stet/internal/base/page"

// Since returns the pages of a space that may differ from those of another generation, or be present in only one of the two.
// It goes by where they are stored, and reads none.
func (g *Generation) Since(other *Generation, space string) page.Ranges {
	patches := patchPrefix + space
	return g.index[space].differences(other.index[space]).Union(g.index[patches].differences(other.index[patches]))
}

func (s extents) differences(t extents) page.Ranges {
	var same page.Ranges
	for i, j := 0, 0; i < len(s) && j < len(t); {
		if both := (page.Range{Start: max(s[i].Start, t[j].Start), End: min(s[i].End, t[j].End)}); both.Start < both.End {
			e, f := s[i].clip(both), t[j].clip(both)
			if e.frame == f.frame && !e.frame.stored() || e.frame.stored() && e.frame.Ref == f.frame.Ref && e.skip == f.skip {
				same = same.Append(both)
			}
		}
		if s[i].End < t[j].End {
			i++
		} else {
			j++
		}
	}
	return s.ranges().Union(t.ranges()).Subtract(same)
}
