package e2b

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/internal/base/pki"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// uploadTime is for how long the URL for a build's files is valid.
const uploadTime = 2 * time.Hour

// reserveBuild names a build, whose recipe comes with [tenant.startBuild].
func (t tenant) reserveBuild(r *http.Request) (reply, error) {
	var options struct {
		size
		Name, Alias   string
		Tags          []string
		MinFreeDiskMB int32
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	name, tag, _ := strings.Cut(cmp.Or(options.Name, options.Alias), ":")
	tags := options.Tags
	if tag != "" || len(tags) == 0 {
		tags = append([]string{cmp.Or(tag, defaultTag)}, tags...)
	}
	if int64(options.MinFreeDiskMB)<<20 > spec.DefaultDisk {
		return reply{}, unsupported(fmt.Sprintf("a minFreeDiskMb of over %d, which each sandbox has", spec.DefaultDisk>>20))
	}
	id := strings.ToLower(rand.Text()[:12])
	_, err := t.stet.ReserveBuild(r.Context(), &v1.BuildRequest{RequestId: id, Template: name, Tags: ownTags(tags), MemoryBytes: options.memory(), Cpus: float64(options.CPUCount)})
	return reply{status: http.StatusAccepted, body: map[string]any{
		"templateID": name, "buildID": id, "names": []string{name}, "aliases": []string{name}, "tags": tags, "public": false,
	}}, err
}

// uploadSignature returns what lets a URL's holder upload files, until a Unix time and for as long as the token is valid.
func (t tenant) uploadSignature(digest, until string) string {
	return pki.ControllersMAC(t.secret, fmt.Sprintf("files %q until %q for %s", digest, until, t.token))
}

// offerUpload says whether a build's files are here, and where to send them. The packages send no key there.
func (t tenant) offerUpload(r *http.Request) (reply, error) {
	digest, until := r.PathValue("hash"), strconv.FormatInt(time.Now().Add(uploadTime).Unix(), 10)
	present, err := t.stet.HasBuildFiles(r.Context(), digest)
	to := url.URL{Scheme: "https", Host: r.Host, Path: address.Path + "/uploads/" + digest}
	if host := r.Header.Get(address.HostHeader); host != "" {
		to.Host, to.Path = host, "/uploads/"+digest
	}
	to.RawQuery = url.Values{"token": {t.token}, "until": {until}, "signature": {t.uploadSignature(digest, until)}}.Encode()
	return reply{status: http.StatusCreated, body: map[string]any{"present": present, "url": to.String()}}, err
}

func (s *Server) takeUpload(w http.ResponseWriter, r *http.Request) {
	query, digest := r.URL.Query(), r.PathValue("hash")
	until, _ := strconv.ParseInt(query.Get("until"), 10, 64) // Anything else has passed.
	if !same(query.Get("signature"), tenant{s, query.Get("token")}.uploadSignature(digest, query.Get("until"))) || time.Now().Unix() > until {
		refuse(w, r, unauthenticated("the URL is not valid, or no longer: build again"))
		return
	}
	s.asTenant(w, r, &v1.AuthenticateRequest{TokenId: query.Get("token")}, func(t tenant, _ http.ResponseWriter, r *http.Request) error {
		begun := false
		return t.stet.UploadBuildFiles(r.Context(), digest, func(w io.Writer) error {
			if begun {
				return errors.New("the upload was interrupted: build again")
			}
			begun = true
			_, err := io.Copy(w, r.Body)
			return err
		})
	})
}

func (t tenant) startBuild(r *http.Request) (reply, error) {
	var options struct {
		FromImage, FromTemplate, StartCmd, ReadyCmd string
		FromImageRegistry                           map[string]string
		Force                                       bool
		Steps                                       []struct {
			Type, FilesHash string
			Args            []string
			Force           bool
			// The package has seen to these.
			ForceUpload, ResolveSymlinks, Gzip bool
		}
	}
	if err := decode(r, &options); err != nil {
		return reply{}, err
	}
	registry := options.FromImageRegistry
	if kind := registry["type"]; kind != "" && kind != "registry" {
		return reply{}, unsupported(fmt.Sprintf("a registry's credentials of the type %.20q", kind))
	}
	steps := &v1.Steps{FromImage: options.FromImage, FromTemplate: ownReference(options.FromTemplate), Username: registry["username"], Password: registry["password"]}
	for _, s := range options.Steps {
		steps.Steps = append(steps.Steps, &v1.Steps_Step{Type: s.Type, Args: s.Args, Files: s.FilesHash, Force: s.Force})
	}
	_, err := t.stet.StartBuild(r.Context(), &v1.BuildRequest{RequestId: r.PathValue("build"), Steps: steps, NoCache: options.Force, Start: options.StartCmd, Ready: options.ReadyCmd})
	return reply{status: http.StatusAccepted}, err
}

func (t tenant) describeBuild(r *http.Request) (reply, error) {
	offset, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("logsOffset"), "0"), 10, 32)
	if err != nil {
		return reply{}, invalid("invalid logsOffset: give a number")
	}
	b, err := t.stet.Build(r.Context(), r.PathValue("build"), uint32(offset))
	if err != nil {
		return reply{}, err
	}
	entries, texts := []any{}, []string{}
	for _, line := range b.Log {
		entries, texts = append(entries, map[string]any{"timestamp": line.Time.AsTime(), "level": "info", "message": line.Text}), append(texts, line.Text)
	}
	status := map[string]any{"templateID": r.PathValue("id"), "buildID": b.Id, "status": b.State, "logEntries": entries, "logs": texts}
	if b.Error != "" {
		step := "base"
		if b.ErrorStep > 0 {
			step = fmt.Sprint(b.ErrorStep)
		}
		status["reason"] = map[string]any{"message": b.Error, "step": step}
	}
	return reply{status: http.StatusOK, body: status}, nil
}
