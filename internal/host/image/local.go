package image

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"

	oci "github.com/google/go-containerregistry/pkg/v1"
)

const (
	savedManifest = "manifest.json"
	layoutIndex   = "index.json"
	// maxFiles bounds the files of an archive, and maxDepth a chain of its links.
	maxFiles, maxDepth = 1 << 14, 4
)

// A savedImage is an entry in the manifest of `docker save`.
type savedImage struct {
	Config string
	Layers []string
}

// files finds the files of a layout or an archive.
type files func(name string) (blob, error)

// OpenLayout reads the image in a directory, which is an OCI layout or an unpacked archive.
func OpenLayout(dir string) (*Image, error) {
	return files(func(name string) (blob, error) {
		open := func() (io.ReadCloser, error) { return os.OpenInRoot(dir, name) }
		info, err := os.Stat(filepath.Join(dir, name))
		if err != nil {
			return blob{}, err
		}
		return blob{info.Size(), open}, nil
	}).image()
}

// OpenArchive reads the image in an OCI archive, or one from `docker save`, that is not
// compressed as a whole. The image reads its layers from archive.
func OpenArchive(archive *io.SectionReader) (*Image, error) {
	blobs, links := map[string]blob{}, map[string]string{}
	for r := tar.NewReader(archive); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("not a whole tar archive: %w", err)
		} else if len(blobs)+len(links) >= maxFiles || len(h.Name)+len(h.Linkname) > 1024 {
			return nil, errors.New("the archive has too many files, or too long names, for that of an image")
		}
		offset, _ := archive.Seek(0, io.SeekCurrent)            // It cannot fail.
		name, size := strings.Clone(path.Clean(h.Name)), h.Size // Neither h nor any part of it is kept, as it may have a megabyte.
		switch h.Typeflag {
		case tar.TypeReg:
			blobs[name] = blob{size, func() (io.ReadCloser, error) { return io.NopCloser(io.NewSectionReader(archive, offset, size)), nil }}
		case tar.TypeSymlink: // Docker links a layer that comes twice.
			links[name] = path.Join(path.Dir(name), h.Linkname)
		case tar.TypeLink:
			links[name] = strings.Clone(path.Clean(h.Linkname))
		}
	}
	return files(func(name string) (blob, error) {
		for at, hops := path.Clean(name), 0; at != "" && hops < maxDepth; at, hops = links[at], hops+1 {
			if b, ok := blobs[at]; ok {
				return b, nil
			}
		}
		return blob{}, fmt.Errorf("%.200q in the archive: %w", name, fs.ErrNotExist)
	}).image()
}

func (f files) readJSON(name string, v any) error {
	b, err := f(name)
	if err == nil {
		_, err = b.readJSON(v)
	}
	return err
}

func (f files) image() (*Image, error) {
	var found []savedImage
	err := f.readJSON(savedManifest, &found)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := f(layoutIndex); err != nil {
			return nil, fmt.Errorf("there is no %s or %s: give an OCI layout or archive, or one from docker save, not docker export", layoutIndex, savedManifest)
		}
		err = f.search(layoutIndex, 1, map[oci.Hash]bool{}, &found)
	}
	if err != nil {
		return nil, err
	}
	if len(found) == 0 {
		return nil, fmt.Errorf("there is no image for %s in it: save one with --platform %[1]s", platform)
	} else if len(found) > 1 {
		return nil, fmt.Errorf("there are %d images for %s in it: save exactly one", len(found), platform)
	}
	config, err := f(found[0].Config)
	layers := make([]blob, len(found[0].Layers))
	for i := 0; i < len(layers) && err == nil; i++ {
		layers[i], err = f(found[0].Layers[i])
	}
	if err != nil {
		return nil, err
	}
	m, err := newImage(config, layers)
	if digest, ok := strings.CutPrefix(found[0].Config, "blobs/sha256/"); err == nil && ok && m.ID != "sha256:"+digest {
		return nil, errors.New("the configuration does not match its digest")
	}
	return m, err
}

func blobName(d oci.Descriptor) string { return path.Join("blobs", d.Digest.Algorithm, d.Digest.Hex) }

var errTooDeep = fmt.Errorf("it has over %d indexes within each other", maxNesting)

// search adds the images for this platform that an index leads to.
func (f files) search(name string, depth int, seen map[oci.Hash]bool, found *[]savedImage) error {
	if depth > maxNesting {
		return errTooDeep
	}
	var index oci.IndexManifest
	if err := f.readJSON(name, &index); err != nil {
		return fmt.Errorf("read an index: %w", err)
	}
	for _, d := range plainest(index.Manifests) {
		if seen[d.Digest] || d.Platform != nil && !d.Platform.Satisfies(platform) {
			continue
		}
		if seen[d.Digest] = true; len(seen) > 64 {
			return errors.New("there are too many images in it: save exactly one")
		}
		if d.MediaType != "" && !d.MediaType.IsIndex() && !d.MediaType.IsImage() {
			continue // An index may list anything.
		}
		var m oci.Manifest
		if d.MediaType.IsIndex() {
			if err := f.search(blobName(d), depth+1, seen, found); err != nil {
				return err
			}
		} else if err := f.readJSON(blobName(d), &m); err != nil {
			return fmt.Errorf("read the manifest for %s, which the index lists: %w", cmp.Or(d.Platform, &platform), err)
		} else if m.Config.MediaType.IsConfig() {
			image := savedImage{Config: blobName(m.Config)}
			for _, layer := range m.Layers {
				image.Layers = append(image.Layers, blobName(layer))
			}
			*found = append(*found, image)
		}
	}
	return nil
}
