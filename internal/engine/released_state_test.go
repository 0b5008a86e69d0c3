package engine

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"reflect"
	"testing"

	"github.com/fxamacker/cbor/v2"
)

// leaves returns every value in a CBOR document by its path.
func leaves(t *testing.T, data []byte) map[string]any {
	var document any
	if err := decoder.Unmarshal(data, &document); err != nil {
		t.Fatal(err)
	}
	found := map[string]any{}
	var walk func(path string, v any)
	walk = func(path string, v any) {
		switch v := v.(type) {
		case nil:
		case map[any]any:
			for key, field := range v {
				walk(fmt.Sprint(path, ".", key), field)
			}
		case []any:
			for i, element := range v {
				walk(fmt.Sprintf("%s[%d]", path, i), element)
			}
		default:
			found[path] = v
		}
	}
	walk("", document)
	return found
}

// states.zip has states that commit ddd961b saved in the engine's tests, chosen so that
// every field that those tests set is in one of them. Never write it again with later code.
func TestReleasedStatesDecodeWhole(t *testing.T) {
	archive, err := zip.OpenReader("testdata/released/states.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	for _, f := range archive.File {
		saved, err := fs.ReadFile(archive, f.Name)
		if err != nil {
			t.Fatal(err)
		}
		s, err := decodeState(saved)
		if err != nil {
			t.Fatalf("state %s: %v", f.Name, err)
		}
		again, err := cbor.Marshal(s)
		if err != nil {
			t.Fatal(err)
		}
		got := leaves(t, again)
		for path, want := range leaves(t, saved) {
			dropped := got[path] == nil && reflect.ValueOf(want).IsZero()
			if path != ".Version" && !dropped && !reflect.DeepEqual(got[path], want) {
				t.Fatalf("state %s: %s was saved as %v and is read as %v", f.Name, path, want, got[path])
			}
		}
	}
}
