package outlog

import (
	"encoding/json"
	"strings"
)

// The spaces that hold an actor's logs in a generation.
const (
	LogSpace   = "tape/log"
	EventSpace = "tape/events"
)

// An Event is one record of the event log.
type Event struct {
	// Kind is one of start, restore, commit, refusal, handover and exit.
	Kind    string `json:"kind"`
	Message string `json:"message"`
}

// AppendEvent adds e, with its message cut short if it must be. On a full disk it fails: no event is worth a log that the next worker cannot open.
func (t *Log) AppendEvent(e Event) error {
	for {
		data, err := json.Marshal(e)
		if err != nil {
			return err
		}
		if len(data) <= MaxData {
			return t.append(System, data, false)
		}
		e.Message = strings.ToValidUTF8(e.Message[:len(e.Message)/2], "") + "…"
	}
}

// Event decodes a record of the event log.
func (r Record) Event() (e Event, err error) {
	err = json.Unmarshal(r.Data, &e)
	return e, err
}
