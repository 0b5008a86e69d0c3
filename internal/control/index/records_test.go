package index

import (
	"encoding/json"
	"testing"

	"github.com/stet-run/stet/internal/base/pki"
)

func TestALeaderOfVersion4IsKnownByItsCount(t *testing.T) {
	for _, c := range []struct {
		controller    uint32
		noted, serial string
		lacks         bool
	}{{4, "7", "9", true}, {4, "9", "9", false}, {5, "7", "9", false}} {
		member, _ := json.Marshal(Member{Role: pki.Controller, Version: c.controller})
		var x Contents
		for key, value := range map[string]string{completeKey: "true", memberKeys + "c": string(member), notedKey: c.noted, serialKey: c.serial} {
			if err := x.add(nil, key, []byte(value)); err != nil {
				t.Fatal(err)
			}
		}
		if x.LacksNotes() != c.lacks {
			t.Errorf("%+v is taken for the opposite", c)
		}
	}
}

func TestASingleNoteOfVersion5IsRead(t *testing.T) {
	var x Contents
	const key = "/stet/v1/index/notes/1"
	must(t, x.add(nil, key, []byte(`{"key":"1","indexed":true}`)))
	if len(x.Notes[key]) != 1 || x.Notes[key][0].Key != "1" {
		t.Errorf("it is read as %+v", x.Notes)
	}
}
