package export

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"github.com/stet-run/stet/internal/base/room"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/snapshot"
	"github.com/stet-run/stet/internal/snapshot/blob"
	"github.com/stet-run/stet/internal/snapshot/format"
	"github.com/stet-run/stet/internal/snapshot/fsck"
	"github.com/stet-run/stet/internal/snapshot/heads"
	"github.com/stet-run/stet/internal/snapshot/images"
	"github.com/stet-run/stet/internal/snapshot/keyring"
	"github.com/stet-run/stet/internal/snapshot/packstore"
)

// An Import stores the actor of a file whose header has been read.
type Import struct {
	*Reader
	Repo      *snapshot.Repo
	HostFiles fsck.HostFiles
	Tenant    string
	// Scratch is a directory, in which host files wait until the file has proved whole.
	Scratch string

	// image is the one that the actor is to have. It has no manifest unless the tenant has it already.
	image images.Image
	// ImageKeys are that image's, after [Import.Spec].
	ImageKeys keyring.Wrapped
	imageRing *keyring.Ring
}

// Spec returns that of the actor under a new name. It must be called before [Import.Store].
func (im *Import) Spec(ctx context.Context, name string) (spec.Actor, error) {
	actor, image := im.Header.Spec, im.Header.Image
	actor.Inject, actor.Authority = nil, "" // No file chooses where its importer's secrets go.
	if actor.Name, actor.Shared, actor.WakeAt = name, false, (time.Time{}); actor.Image == "" {
		return actor, nil
	}
	// The actor's blocks fit only that very build. A copy gets an ID of its own, so that no file can stand in for an image that others ask for.
	e, err := im.Repo.Images.Get(ctx, im.Tenant, image.ID)
	if errors.Is(err, heads.ErrNotFound) || err == nil && e.Build != image.Build {
		image.ID = fmt.Sprintf("sha256:%x", sha256.Sum256(fmt.Appendln(nil, im.Signer(), image.ID, image.Build)))
		e, err = im.Repo.Images.Get(ctx, im.Tenant, image.ID)
	}
	if im.image, im.ImageKeys = e.Image, e.Keys; errors.Is(err, heads.ErrNotFound) {
		image.Build, image.Manifest, image.Source = format.NewBuild(""), format.Ref{}, fmt.Sprintf("%.500s", image.Source)
		if im.image, err = image, nil; image.Private {
			im.ImageKeys, im.imageRing, err = im.Repo.Images.NewKeys(image.Build)
		}
	}
	actor.Image = spec.PinImage(im.image.ID, im.image.Build)
	return actor, err
}

// AddsImage reports, after [Import.Spec], whether the tenant lacks the actor's image.
func (im *Import) AddsImage() bool { return im.image.Build != "" && im.image.Manifest == format.Ref{} }

// Store stores the rest of the file, and returns first with that as its generation. The caller inserts that head.
// After an error only packs of the actor are left, which its removal frees.
func (im *Import) Store(ctx context.Context, first heads.Head) (_ heads.Head, err error) {
	h := im.Header
	cut := snapshot.Cut{At: h.CutAt, Needs: h.Needs, Footprint: h.Footprint}
	if _, err := im.record(format.MaxRecord/2, &cut.State); err != nil {
		return first, err
	}
	hashes, err := hashesOf(im.HostFiles, cut.State)
	if err != nil {
		return first, invalid("%v", err)
	}
	newImage := im.AddsImage()
	defer func() {
		if err != nil && newImage {
			im.dropImage(ctx)
		}
	}()
	if newImage {
		err = im.Repo.WithRing(im.imageRing).CopyBuild(ctx, im.Tenant, im.image, im.pages)
	} else if room := im.Room; im.image.Build != "" {
		im.Room = math.MaxInt64
		_, err = im.pages(func([]byte) (format.Ref, error) { return format.Ref{}, nil })
		im.Room = room
	}
	if err != nil {
		return first, err
	}
	u, err := im.Repo.CopyGeneration(ctx, first, h.Generation, cut, im.pages)
	if err == nil {
		err = im.storeHostFiles(ctx, hashes)
	}
	if err == nil && newImage {
		newImage = false // An entry may land although the call fails. Collection finds either.
		_, err = im.Repo.Images.EnterWith(ctx, im.Tenant, im.image.ID, im.image.Build, im.ImageKeys)
	}
	if err != nil {
		return first, err
	}
	first.State, first.Due, first.FirstName = heads.Suspended, true, spec.Qualify(im.Tenant, h.FirstName)
	first.Generation, first.Needs, first.Footprint = h.Generation-1, h.Needs, h.Footprint
	first.Push(heads.Kept{CutAt: h.CutAt, Manifest: u.Kept().Manifest, Afresh: h.Afresh, Template: h.Template})
	if h.Afresh {
		first.Needs, first.Footprint.Memory = nil, 0
	}
	return first, nil
}

func (im *Import) dropImage(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	_ = im.Repo.Images.DeleteBuild(ctx, im.image.Build) // Collection finds what is left.
}

// storeHostFiles reads the file to its end, and only then stores those that the store lacks, as nothing ever collects them.
// A file must bring even those that the store has, so a hash alone gives nobody a file.
func (im *Import) storeHostFiles(ctx context.Context, hashes []string) error {
	spool, err := os.CreateTemp(im.Scratch, "import-")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return err
	}
	var end int64
	lacking := map[string]*io.SectionReader{}
	for _, hash := range hashes {
		if !spec.IsImageID("sha256:" + hash) {
			return invalid("%.80q is no host file's hash", hash)
		}
		to, err := io.Discard, im.Repo.Packs.FindHostFile(ctx, hash)
		if errors.Is(err, blob.ErrNotFound) {
			to = spool
		} else if err != nil {
			return err
		}
		size, err := im.hostFile(hash, to)
		if err != nil {
			return err
		}
		if to != io.Discard {
			lacking[hash], end = io.NewSectionReader(spool, end, size), end+size
		}
	}
	err = im.end()
	for hash, content := range lacking {
		if err == nil {
			err = im.Repo.Packs.PutHostFile(ctx, hash, func() (packstore.Content, error) { return spooled{content}, nil })
		}
	}
	return err
}

type spooled struct{ *io.SectionReader }

func (spooled) Close() error { return nil }

// hostFile copies the next one, which must have that hash. No quota counts it.
func (im *Import) hostFile(hash string, to io.Writer) (size int64, _ error) {
	im.Room = math.MaxInt64
	for sum := sha256.New(); ; {
		var part []byte
		switch more, err := im.record(2*packstore.PartBytes, &part); {
		case err != nil:
			return 0, err
		case !more && hex.EncodeToString(sum.Sum(nil)) != hash:
			return 0, invalid("host file %s has another hash", hash)
		case !more:
			return size, nil
		case to != io.Discard && room.Of(im.Scratch).CheckCache(int64(len(part))) != nil:
			return 0, errors.New("the leading controller's disk is too full for the host files")
		}
		size, im.plausible = size+int64(len(part)), im.plausible-int64(len(part))
		if _, err := io.MultiWriter(sum, to).Write(part); err != nil {
			return 0, err
		}
	}
}
