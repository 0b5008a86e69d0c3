package e2b

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/request"
)

// maxBody bounds the body of a call about sandboxes.
const maxBody = 1 << 20

// A reply is a status, and unless that is nil a value to send as JSON.
type reply struct {
	status int
	body   any
	// next, if not empty, leads to a list's next page.
	next string
}

var done = reply{status: http.StatusNoContent}

func (p reply) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	if p.next != "" {
		w.Header().Set("X-Next-Token", p.next)
	}
	w.Header().Set("Content-Type", "application/json")
	if w.WriteHeader(p.status); p.body != nil {
		_ = json.NewEncoder(w).Encode(p.body) // It fails only if the client is gone.
	}
}

func answering(serve func(*http.Request) (reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if answer, err := serve(r); err != nil {
			refuse(w, r, err)
		} else {
			answer.ServeHTTP(w, r)
		}
	})
}

// A notRunningError is the answer of a sandbox that has ended or is paused. The packages know it by its text.
type notRunningError struct{ id string }

func (notRunningError) Error() string { return "The sandbox was not found" }

func notRunning(id string) error {
	return connect.NewError(connect.CodeUnavailable, notRunningError{id})
}

func invalid(format string, args ...any) error {
	return rpc.Errorf(connect.CodeInvalidArgument, format, args...)
}

func unsupported(what string) error {
	return rpc.Errorf(connect.CodeUnimplemented, "Stet does not serve %s: its manual lists what is refused", what)
}

func isNotFound(err error) bool { return connect.CodeOf(err) == connect.CodeNotFound }

// refusedParts names the parts of the protocol that are not served, by a word in their paths.
var refusedParts = map[string]string{
	"templates": "this call on templates", "volumes": "volumes", "volumecontent": "volumes",
	"metrics": "sandboxes' metrics", "logs": "sandboxes' logs", "paused-retention": "a limit on a pause", "events": "events and webhooks",
}

func refuseCall(r *http.Request) (reply, error) {
	part := "this call"
	for word := range strings.SplitSeq(r.URL.Path, "/") {
		part = cmp.Or(refusedParts[word], part)
	}
	return reply{}, unsupported(fmt.Sprintf("%s (%.10s %.80q)", part, r.Method, r.URL.Path))
}

var statuses = map[connect.Code]int{
	connect.CodeInvalidArgument: http.StatusBadRequest, connect.CodeFailedPrecondition: http.StatusBadRequest,
	connect.CodeUnauthenticated: http.StatusUnauthorized, connect.CodePermissionDenied: http.StatusForbidden,
	connect.CodeNotFound: http.StatusNotFound, connect.CodeAlreadyExists: http.StatusConflict,
	connect.CodeResourceExhausted: http.StatusTooManyRequests, connect.CodeUnimplemented: http.StatusNotImplemented,
	connect.CodeUnavailable: http.StatusServiceUnavailable,
}

// refuse answers with an error, in the form of the call's kind.
func refuse(w http.ResponseWriter, r *http.Request, err error) {
	if strings.HasPrefix(r.URL.Path, "/process.") || strings.HasPrefix(r.URL.Path, "/filesystem.") {
		rpc.Refuse(w, r, bare(err))
		return
	}
	status, body := problemOf(err)
	reply{status: status, body: body}.ServeHTTP(w, r)
}

func problemOf(err error) (status int, body map[string]any) {
	status, body = cmp.Or(statuses[connect.CodeOf(err)], http.StatusInternalServerError), map[string]any{"message": rpc.Message(err)}
	if gone, ok := errors.AsType[notRunningError](err); ok {
		status, body["sandboxId"] = http.StatusBadGateway, gone.id
	} else if strings.HasSuffix(err.Error(), "no space left on device") {
		status = http.StatusInsufficientStorage
	}
	body["code"] = status
	return status, body
}

// bare returns an error's code and text, without the headers of the reply in which it came.
func bare(err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return connect.NewError(connect.CodeDeadlineExceeded, context.DeadlineExceeded)
	}
	return connect.NewError(connect.CodeOf(err), errors.New(rpc.Message(err)))
}

// decode reads a request's options. Those that v lacks are refused by name, unless they are empty.
func decode(r *http.Request, v any) error {
	data, err := io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	if err != nil || len(data) > maxBody {
		return invalid("the body is cut off or too long: send at most %d bytes", maxBody)
	}
	if err := request.CheckJSON(data); err != nil {
		return invalid("%v", err)
	}
	return decodeOptions(data, v)
}

func decodeOptions(data []byte, v any) error {
	if len(data) == 0 {
		return nil
	}
	var options map[string]json.RawMessage
	if err := json.Unmarshal(data, &options); err != nil {
		return invalid("the options are no JSON object") // They may hold a secret.
	}
	for _, name := range slices.Sorted(maps.Keys(options)) {
		if slices.Contains([]string{"null", "{}", "[]"}, string(options[name])) {
			continue
		}
		one, _ := json.Marshal(map[string]json.RawMessage{name: options[name]}) // It has just been parsed.
		decoder := json.NewDecoder(strings.NewReader(string(one)))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(v)
		if _, ours := errors.AsType[*connect.Error](err); ours {
			return err
		} else if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
			return invalid("invalid %s: it cannot take the %.40s", name, wrong.Value)
		} else if err != nil {
			return unsupported(fmt.Sprintf("the option %.80q", name))
		}
	}
	return nil
}
