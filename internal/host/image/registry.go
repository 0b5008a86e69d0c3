package image

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strings"
	"sync/atomic"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// PullAsUser reads an image's configuration from its registry, with the credentials
// that Docker would use. The image reads its layers from there, until ctx ends.
func PullAsUser(ctx context.Context, reference string) (*Image, error) {
	return pull(ctx, reference, remote.WithAuthFromKeychain(authn.DefaultKeychain), remote.DefaultTransport)
}

// Pull is like [PullAsUser], but has only the credentials given, which may be empty, and only transport.
func Pull(ctx context.Context, reference, username, password string, transport http.RoundTripper) (*Image, error) {
	auth := authn.Anonymous
	if username != "" || password != "" {
		auth = &authn.Basic{Username: username, Password: password}
	}
	return pull(ctx, reference, remote.WithAuth(auth), &boundedRegistry{next: transport})
}

// A secureRegistry refuses plain HTTP, to which the library falls back, with the credentials, at private and local addresses.
// A request that carries none may follow a redirection there, or go to this machine.
type secureRegistry struct{ next http.RoundTripper }

func (s secureRegistry) RoundTrip(req *http.Request) (*http.Response, error) {
	local := req.URL.Hostname() == "localhost" || net.ParseIP(req.URL.Hostname()).IsLoopback()
	harmless := (req.Response != nil || local) && req.Method == http.MethodGet && req.Header.Get("Authorization") == ""
	if req.URL.Scheme != "https" && !harmless {
		return nil, errors.New("plain HTTP needs a reference that begins with http://")
	}
	return s.next.RoundTrip(req)
}

// A boundedRegistry holds the manifests of one pull to the limits of an archive's, before the library decodes them.
type boundedRegistry struct {
	next      http.RoundTripper
	manifests atomic.Int32
}

func (b *boundedRegistry) RoundTrip(req *http.Request) (*http.Response, error) {
	first := req
	for first.Response != nil { // It has been redirected.
		first = first.Response.Request
	}
	resp, err := b.next.RoundTrip(req)
	if err != nil || resp.StatusCode != http.StatusOK || path.Base(path.Dir(first.URL.Path)) != "manifests" {
		return resp, err
	}
	defer resp.Body.Close()
	raw, err := readDescription(resp.Body)
	if err != nil {
		return nil, err
	} else if b.manifests.Add(1) > maxNesting+1 {
		return nil, errTooDeep
	}
	whole := *resp
	whole.Body = io.NopCloser(bytes.NewReader(raw))
	return &whole, nil
}

func parseReference(reference string) (name.Reference, error) {
	if strings.HasPrefix(reference, "sha256:") { // It would read as a tag of a public image named sha256.
		return nil, fmt.Errorf("invalid image id %.80q: write sha256: and all 64 hexadecimal digits", reference)
	}
	var parsing []name.Option
	reference, plain := strings.CutPrefix(reference, "http://")
	if plain {
		parsing = append(parsing, name.Insecure)
	}
	ref, err := name.ParseReference(reference, parsing...)
	if err != nil {
		return nil, fmt.Errorf("invalid image reference %.200q: write [REGISTRY/]NAME[:TAG|@DIGEST]", reference)
	}
	return ref, nil
}

// imageIn returns the image for this platform. Of several, the library would take the first.
func imageIn(named *remote.Descriptor) (oci.Image, error) {
	if !named.MediaType.IsIndex() {
		return named.Image()
	}
	index, err := named.ImageIndex()
	if err != nil {
		return nil, err
	}
	listed, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, d := range plainest(listed.Manifests) {
		if d.MediaType.IsImage() && d.Platform != nil && d.Platform.Satisfies(platform) {
			return index.Image(d.Digest)
		}
	}
	return named.Image()
}

func pull(ctx context.Context, reference string, auth remote.Option, transport http.RoundTripper) (*Image, error) {
	ref, err := parseReference(reference)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(reference, "http://") {
		transport = secureRegistry{transport}
	}
	named, err := remote.Get(ref, auth, remote.WithTransport(transport), remote.WithContext(ctx), remote.WithPlatform(platform))
	if err != nil {
		return nil, err
	}
	found, err := imageIn(named)
	if err != nil {
		return nil, err
	}
	manifest, err := found.Manifest()
	if err != nil {
		return nil, err
	}
	// The library checks each blob against its digest.
	fetch := func(d oci.Descriptor) blob {
		return blob{d.Size, func() (io.ReadCloser, error) {
			layer, err := found.LayerByDigest(d.Digest)
			if err != nil {
				return nil, err
			}
			return layer.Compressed()
		}}
	}
	var layers []blob
	for _, d := range manifest.Layers {
		layers = append(layers, fetch(d))
	}
	return newImage(fetch(manifest.Config), layers)
}
