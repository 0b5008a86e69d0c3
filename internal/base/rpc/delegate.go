package rpc

import (
	"context"
	"net/http"
)

// TokenIDScheme is that of the Authorization header with which a controller acts for the token with an ID. Nobody else may use it.
const TokenIDScheme = "Stet-Token-ID"

type tokenIDKey struct{}

// ForToken returns a context in which a controller's calls through [Controllers] are those of a token's holder.
func ForToken(ctx context.Context, id string) context.Context {
	return context.WithValue(ctx, tokenIDKey{}, id)
}

func setTokenID(r *http.Request) {
	if id, ok := r.Context().Value(tokenIDKey{}).(string); ok {
		r.Header.Set("Authorization", TokenIDScheme+" "+id)
	}
}
