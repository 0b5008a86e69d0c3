package cli

import (
	"encoding/json"
	"strings"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestWhatIsNotKnownIsNotShownAsZero(t *testing.T) {
	v := newActor(&v1.Actor{State: "unreachable", GenerationUnknown: true})
	data, err := json.Marshal(v)
	if err != nil || !strings.Contains(string(data), `"generation":null,"restored_from":null,"checkpoint_age_ms":null`) {
		t.Errorf("got %s, %v", data, err)
	}
	var text strings.Builder
	if v.writeDetails(&text); strings.Count(text.String(), "unknown") != 3 {
		t.Errorf("got %s", &text)
	}
}
