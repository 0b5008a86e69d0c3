package s3

import (
	"encoding/xml"
	"errors"
	"io"
	"net/http"

	"github.com/stet-run/stet/internal/store/catalog"
	"github.com/stet-run/stet/internal/store/sigv4"
)

// An apiError is a refusal in S3's terms.
type apiError struct {
	status  int
	Code    string
	Message string
}

func (e *apiError) Error() string { return e.Message }

func invalid(why string) error { return &apiError{http.StatusBadRequest, "InvalidArgument", why} }

func unsupported(what string) error {
	return &apiError{http.StatusNotImplemented, "NotImplemented", what + " is not supported"}
}

var errXML = &apiError{http.StatusBadRequest, "MalformedXML", "the XML is not what this operation takes"}

var translations = []struct {
	cause  error
	status int
	code   string
}{
	{catalog.ErrUnavailable, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{catalog.ErrVoid, http.StatusServiceUnavailable, "ServiceUnavailable"},
	{catalog.ErrBusy, http.StatusServiceUnavailable, "SlowDown"},
	{catalog.ErrFull, http.StatusInsufficientStorage, "InsufficientStorage"},
	{catalog.ErrSpokenFor, http.StatusInsufficientStorage, "InsufficientStorage"},
	{catalog.ErrNotFound, http.StatusNotFound, "NoSuchKey"},
	{catalog.ErrPrecondition, http.StatusPreconditionFailed, "PreconditionFailed"},
	{catalog.ErrNoUpload, http.StatusNotFound, "NoSuchUpload"},
	{catalog.ErrInvalidPart, http.StatusBadRequest, "InvalidPart"},
	{catalog.ErrSmallPart, http.StatusBadRequest, "EntityTooSmall"},
	{catalog.ErrTooLarge, http.StatusBadRequest, "EntityTooLarge"},
	{sigv4.ErrAnonymous, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrExpired, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrUnsigned, http.StatusForbidden, "AccessDenied"},
	{sigv4.ErrKey, http.StatusForbidden, "InvalidAccessKeyId"},
	{sigv4.ErrSkew, http.StatusForbidden, "RequestTimeTooSkewed"},
	{sigv4.ErrSignature, http.StatusForbidden, "SignatureDoesNotMatch"},
	{sigv4.ErrMalformed, http.StatusBadRequest, "AuthorizationHeaderMalformed"},
	{sigv4.ErrChunk, http.StatusBadRequest, "IncompleteBody"},
}

func (q *request) translate(err error) *apiError {
	if api, ok := errors.AsType[*apiError](err); ok {
		return api
	}
	for _, t := range translations {
		if errors.Is(err, t.cause) {
			return &apiError{t.status, t.code, err.Error()}
		}
	}
	q.log.Error("request failed", "method", q.r.Method, "err", err)
	return &apiError{http.StatusInternalServerError, "InternalError", "see the store's log"}
}

// drainLimit is how much of a refused body is read: a client that is cut off while it
// sends sees a broken connection, not the reason.
const drainLimit = 32 << 20

func (q *request) fail(err error) {
	if q.sig != nil && q.r.ContentLength <= drainLimit && (q.reading || q.r.Header.Get("Expect") == "") {
		_, _ = io.CopyN(io.Discard, q.input(), drainLimit)
	}
	api := q.translate(err)
	q.send(api.status, xml.Name{Local: "Error"}, api)
}
