package leader

import (
	"encoding/json"
	"errors"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/engine"
	"github.com/stet-run/stet/internal/engine/task"
)

// missingFeatures returns a function that compares two CPUs' features, and remembers: a fleet has few kinds.
func missingFeatures() func(needs, have string) []string {
	known := map[[2]string][]string{}
	return func(needs, have string) []string {
		missing, ok := known[[2]string{needs, have}]
		if !ok {
			var n, h task.Features
			if err := errors.Join(json.Unmarshal([]byte(needs), &n), json.Unmarshal([]byte(have), &h)); err != nil {
				missing = []string{"(unreadable: " + err.Error() + ")"}
			} else {
				missing = n.Missing(h)
			}
			known[[2]string{needs, have}] = missing
		}
		return missing
	}
}

// processorKinds returns a function that names the kind of CPU with given features.
func processorKinds() func(features string) string { return remembered(task.Features.Kind) }

// usualNeeds returns a function that leaves out sandboxes, which workers begin to offer at different moments.
func usualNeeds() func(features string) string {
	return remembered(func(f task.Features) string { return string(engine.WithoutNesting(f).JSON()) })
}

// remembered applies describe to features in JSON, once for each text. What is not such a text gives "".
func remembered(describe func(task.Features) string) func(features string) string {
	known := map[string]string{}
	return func(features string) string {
		kind, ok := known[features]
		if !ok {
			var f task.Features
			if json.Unmarshal([]byte(features), &f) == nil {
				kind = describe(f)
			}
			known[features] = kind
		}
		return kind
	}
}

// reportedNeeds returns the features that an instance of a report needs, or "" if it does not say.
func reportedNeeds(r *v1.Report, in *v1.Report_Instance) string {
	if in.Needs == 0 || int(in.Needs) > len(r.Needs) {
		return ""
	}
	return r.Needs[in.Needs-1]
}
