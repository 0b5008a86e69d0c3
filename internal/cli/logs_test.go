package cli

import (
	"bytes"
	"encoding/json"
	"testing"

	v1 "github.com/stet-run/stet/api/stet/v1"
)

func TestJSONKeepsCharactersThatStraddleRecords(t *testing.T) {
	const text = "aé日\U0001F600"
	for size := 1; size <= len(text); size++ {
		var out bytes.Buffer
		a := &app{stdout: &out, format: asJSON}
		err := a.records(t.Context(), true, "stream", "data", func(emit emitter) (err error) {
			for rest := []byte(text + "\xe6"); len(rest) > 0 && err == nil; rest = rest[min(size, len(rest)):] {
				for _, stream := range []string{"stdout", "stderr"} {
					err = emit(&v1.Record{Stream: stream, Data: rest[:min(size, len(rest))]})
				}
			}
			return err
		}, nil)
		got := map[string]string{}
		for lines := json.NewDecoder(&out); err == nil && lines.More(); {
			var line struct{ Stream, Data string }
			err = lines.Decode(&line)
			got[line.Stream] += line.Data
		}
		if want := text + "\uFFFD"; err != nil || got["stdout"] != want || got["stderr"] != want {
			t.Errorf("in records of %d bytes: %q, %v", size, got, err)
		}
	}
}
