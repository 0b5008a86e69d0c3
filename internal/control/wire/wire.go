// Package wire converts between the API's messages and the types that more than one role uses.
package wire

import (
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/snapshot/images"
)

// InputOffset names the metadata in which a worker's refusal of WriteCommand gives the
// place of the data's first byte, if the command has taken any of it.
const InputOffset = "Stet-Input-Offset"

// Fresh names the header that tells a worker that none has taken any of this WriteCommand's data.
const Fresh = "Stet-Fresh"

// Repeated names the header that tells it that one has had the call, and may have.
const Repeated = "Stet-Repeated"

// NoOffset stands for none in such a repetition. A worker that ignores request ids refuses it, where it would double the data.
const NoOffset uint64 = 1<<64 - 1

// Age names the header that gives a worker the most milliseconds since a WriteCommand began.
const Age = "Stet-Age"

// Call names the header that is the same in a controller's attempts at one call without a request id.
// It stands in for that as to where an Exec's output begins, and in a WriteCommand with an offset.
const Call = "Stet-Call"

// FoundIn names the header with the epoch in which a controller first found a call's actor, or 0. A worker makes no change for
// the call if a rollback has come since, and sets the same key in the metadata of that refusal.
const FoundIn = "Stet-Found-In"

// RolledBack names the header that bars a worker from starting a RunCommand's command again if a rollback has undone it, and the metadata of that refusal.
const RolledBack = "Stet-Rolled-Back"

// SavedAnswer names the header that has a worker change nothing, and answer a call on a command by what has come of its request id in the actor's newest generation.
// Its refusals have such metadata: failed_precondition if nothing has, aborted if the call is unfinished, and out_of_range if it may be forgotten.
const SavedAnswer = "Stet-Recall"

// Tenant names the header that tells a worker for whom it imports an image.
const Tenant = "Stet-Tenant"

// Build names the header that tells it as which build. The leader then enters that itself, and takes only the image's ID from the answer.
const Build = "Stet-Build"

// TemplateRing names the header that tells it that the image is a template. It has the ring of the build in base64, or a dash for none.
const TemplateRing = "Stet-Template-Ring"

// Image describes a stored image.
func Image(e images.Entry) *v1.Image {
	return &v1.Image{Id: e.ID, Source: e.Source, SizeBytes: e.Size, StoredBytes: e.Stored, LastUsed: timestamppb.New(e.Used)}
}

// ExitCode names the header in which a worker that refuses to run a request's command again says how it ended.
const ExitCode = "Stet-Exit-Code"

// KilledLate names the header in which it adds that the command was killed or removed after the end of its input.
const KilledLate = "Stet-Killed-Late"
