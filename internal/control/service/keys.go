package service

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/rpc"
	"github.com/stet-run/stet/internal/control/leader"
	"github.com/stet-run/stet/internal/control/request"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/keyring"
)

// signersPrefix begins a key for each signer whose exports tenants may import, besides the cluster's keys. It holds the Unix time
// of that trust, or "true" from version 5. The trust counts only if it is later than the signer's entry in the list of revocations,
// which outlasts a recovery of the store.
const signersPrefix = "access/signers/"

var signerPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// ownSigner signs this process's exports while the cluster has no key. Its private half is stored nowhere.
var ownSigner = sync.OnceValues(keyring.NewSigner)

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
	svc.term.Keys.Check(ctx)
	res := svc.term.Keys.Describe(req.Msg.Id)
	res.Signer = svc.config.Keys.Signer()
	trusted, err := svc.config.Repo.Packs.KeysUnder(ctx, signersPrefix)
	for _, key := range trusted {
		signer := strings.TrimPrefix(key, signersPrefix)
		if svc.revokedUntil(signer) > 0 {
			if ok, err := svc.trusts(ctx, signer); err != nil {
				return nil, err
			} else if !ok {
				continue
			}
		}
		res.Trusted = append(res.Trusted, signer)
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
		if req.Msg.Revoke {
			return &v1.TrustSignerResponse{}, svc.distrust(ctx, req.Msg.Signer)
		}
		return &v1.TrustSignerResponse{}, svc.trust(ctx, req.Msg.Signer)
	})
}

func (svc keyService) trust(ctx context.Context, signer string) error {
	since := max(time.Now().Unix(), svc.revokedUntil(signer)+1)
	return svc.config.Repo.Packs.Overwrite(ctx, signersPrefix+signer, strconv.AppendInt(nil, since, 10))
}

func (svc keyService) distrust(ctx context.Context, signer string) error {
	if err := svc.term.Keys.Await(ctx); err != nil {
		return err
	}
	if signer == svc.signer() {
		return rpc.Errorf(connect.CodeFailedPrecondition, "this cluster still signs its exports as %.16s: change its key first", signer)
	}
	since, err := svc.trustedSince(ctx, signer)
	if err == nil {
		err = svc.config.Revocations.Add(ctx, pki.RevokedOthersKey, pki.RevocationList{signerHolder(signer): max(since, time.Now().Unix())})
	}
	if err != nil {
		return err
	}
	return svc.config.Store.Delete(ctx, signersPrefix+signer)
}

// signerHolder names a signer in a [pki.RevocationList].
func signerHolder(signer string) string { return "signer/" + signer }

func (svc keyService) revokedUntil(signer string) int64 {
	return svc.config.Identity.RevokedUntil(signerHolder(signer))
}

// trustedSince returns 0 if the store has no trust in the signer.
func (svc keyService) trustedSince(ctx context.Context, signer string) (int64, error) {
	data, _, err := svc.config.Store.Get(ctx, signersPrefix+signer)
	if errors.Is(err, blob.ErrNotFound) {
		return 0, nil
	} else if err != nil || string(data) == "true" {
		return 1, err
	}
	return strconv.ParseInt(string(data), 10, 64)
}

func (svc keyService) trusts(ctx context.Context, signer string) (bool, error) {
	since, err := svc.trustedSince(ctx, signer)
	return err == nil && since > svc.revokedUntil(signer), err
}

// signingKey returns a key whose signer [keyService.checkTrusted] accepts, also under any later leader.
func (svc keyService) signingKey(ctx context.Context) (ed25519.PrivateKey, error) {
	if err := svc.term.Keys.Await(ctx); err != nil {
		return nil, rpc.Errorf(connect.CodeUnavailable, "the leader has yet to read the cluster's key from the store: %w", err)
	}
	if key, ok := svc.config.Keys.SigningKey(); ok {
		return key, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	key, signer := ownSigner()
	if err := svc.config.Revocations.Add(ctx, pki.RevokedOthersKey, pki.RevocationList{ownHolder(signer): 1}); err != nil {
		return nil, err
	}
	return key, svc.trust(ctx, signer)
}

// ownHolder names a leader's [ownSigner] in a [pki.RevocationList], which nodes put back after a recovery of the store.
func ownHolder(signer string) string { return "own-signer/" + signer }

// signer returns that of [keyService.signingKey].
func (svc keyService) signer() string {
	_, own := ownSigner()
	return cmp.Or(svc.config.Keys.Signer(), own)
}

// checkTrusted refuses a file that a tenant may have made up. A worker's kernel would mount the file system in it.
func (svc keyService) checkTrusted(ctx context.Context, signer string) error {
	if own := svc.config.Keys.HasSigned(signer) || svc.config.Identity.RevokedUntil(ownHolder(signer)) > 0; own && svc.revokedUntil(signer) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	trusted, err := svc.trusts(ctx, signer)
	if err == nil && !trusted {
		return rpc.Errorf(connect.CodePermissionDenied, "the file is not from a cluster that this one trusts (its signer begins with %.16s): an admin can allow that cluster with stet key trust", signer)
	}
	return err
}
