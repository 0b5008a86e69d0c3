package history

import "time"

// A Channel is a way in which an instance can be heard.
type Channel string

// The channels. The first six are those of the program that runs beside a bursty witness.
const (
	ByDatagram   Channel = "datagram"
	ByConnection Channel = "connection"
	ByLookUp     Channel = "look-up"
	ByLog        Channel = "log"
	ByCommand    Channel = "command"
	ByFile       Channel = "file"
	ByEvent      Channel = "event"
	ByAnswer     Channel = "answer"
	ByInspect    Channel = "inspect"
)

// A Word is the first that came of an instance on a channel. The instance said that it began from Generation.
type Word struct {
	At                time.Duration
	Channel           Channel
	Epoch, Generation uint64
	// Failed says that the instance told, in a datagram, that its first use of the channel had failed.
	Failed bool `json:",omitempty"`
}

// A Confirmation is the success of a call that says that the actor is saved.
type Confirmation struct {
	Span
	Call string
}
