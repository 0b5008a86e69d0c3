package service

import (
	"context"
	"errors"
	"regexp"
	"strings"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
)

// signersPrefix begins a key for each other cluster whose exports tenants may import.
const signersPrefix = "access/signers/"

var signerPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// A keyService describes the cluster's key, and knows whose signatures it trusts.
type keyService struct {
	term   *leader.Term
	config Config
}

// DescribeKey implements the API.
func (svc keyService) DescribeKey(ctx context.Context, req *connect.Request[v1.DescribeKeyRequest]) (*connect.Response[v1.DescribeKeyResponse], error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	if err := svc.term.Keys.Await(ctx); err != nil {
		return nil, err
	}
	res := svc.term.Keys.Describe(req.Msg.Id)
	res.Signer = svc.config.Keys.Signer()
	trusted, err := svc.config.Repo.Packs.KeysUnder(ctx, signersPrefix)
	for _, key := range trusted {
		res.Trusted = append(res.Trusted, strings.TrimPrefix(key, signersPrefix))
	}
	return connect.NewResponse(res), err
}

// TrustSigner implements the API.
func (svc keyService) TrustSigner(ctx context.Context, req *connect.Request[v1.TrustSignerRequest]) (*connect.Response[v1.TrustSignerResponse], error) {
	if !signerPattern.MatchString(req.Msg.Signer) {
		return nil, rpc.Errorf(connect.CodeInvalidArgument, "invalid signer %.80q: give the 64 digits that stet key status shows in the other cluster", req.Msg.Signer)
	}
	return once(ctx, svc.term, req.Msg, func(*request.Attempt) (*v1.TrustSignerResponse, error) {
		ctx, cancel := context.WithTimeout(ctx, storeTimeout)
		defer cancel()
		key := signersPrefix + req.Msg.Signer
		if req.Msg.Revoke {
			return &v1.TrustSignerResponse{}, svc.config.Store.Delete(ctx, key)
		}
		return &v1.TrustSignerResponse{}, svc.config.Repo.Packs.Overwrite(ctx, key, []byte("true"))
	})
}

// checkTrusted refuses a file that a tenant may have made up. A worker's kernel would mount the file system in it.
func (svc keyService) checkTrusted(ctx context.Context, signer string) error {
	if svc.config.Keys.HasSigned(signer) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	_, _, err := svc.config.Store.Get(ctx, signersPrefix+signer)
	if errors.Is(err, blob.ErrNotFound) {
		return rpc.Errorf(connect.CodePermissionDenied, "the file is not from a cluster that this one trusts (its signer begins with %.16s): an admin can allow that cluster with stet key trust", signer)
	}
	return err
}
