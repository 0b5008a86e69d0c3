package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	rpc "connectrpc.com/connect"
	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/base/spec"
	"github.com/stet-run/stet/internal/host/image"
)

type imageReport struct {
	ID          string    `json:"id"`
	Source      string    `json:"source"`
	SizeBytes   int64     `json:"size_bytes"`
	StoredBytes int64     `json:"stored_bytes"`
	LastUsed    time.Time `json:"last_used"`
}

func reportImage(m *v1.Image) imageReport {
	return imageReport{m.Id, m.Source, m.SizeBytes, m.StoredBytes, m.LastUsed.AsTime()}
}

func (a *app) image() *cobra.Command {
	cmd := group("image", "Add, list and remove the images in the store")
	cmd.AddCommand(&cobra.Command{
		Use: "add REFERENCE | LAYOUT | ARCHIVE", Short: "Store an image ahead of its first run, and print its id", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			m, err := a.addImage(ctx, c, args[0])
			if err != nil {
				return err
			}
			return a.say(reportImage(m), "%s", m.Id)
		}),
	}, &cobra.Command{
		Use: "ls", Short: "List the stored images", Args: arguments(0, 0),
		RunE: calling(func(ctx context.Context, c *client.Client, _ []string) error {
			all, err := c.Images(ctx)
			if err != nil {
				return err
			}
			list := []imageReport{}
			for _, m := range all {
				list = append(list, reportImage(m))
			}
			return a.report(list, func(w io.Writer) {
				row(w, "ID", "SIZE", "STORED", "SOURCE")
				for _, m := range list {
					row(w, m.ID, humanize.IBytes(uint64(m.SizeBytes)), humanize.IBytes(uint64(m.StoredBytes)), m.Source)
				}
			})
		}),
	}, &cobra.Command{
		Use: "rm ID", Short: "Free an image that no actor has", Args: arguments(1, 1),
		RunE: calling(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RemoveImage(ctx, args[0]); err != nil {
				return err
			}
			return a.say(map[string]any{"removed": args}, "%s", args[0])
		}),
	})
	return cmd
}

// addImage makes sure that the store has the image that ref names here.
func (a *app) addImage(ctx context.Context, c *client.Client, ref string) (*v1.Image, error) {
	if spec.IsImageID(ref) {
		return c.Image(ctx, ref)
	}
	a.Step("reading %s", ref)
	id, write, err := findImage(ctx, ref)
	if err != nil {
		return nil, fmt.Errorf("image %s: %w", ref, err)
	}
	if id != "" {
		if stored, err := c.Image(ctx, id); rpc.CodeOf(err) != rpc.CodeNotFound {
			return stored, err
		}
	}
	return c.ImportImage(ctx, strings.ToValidUTF8(ref, "?"), func(w io.Writer) error {
		defer a.Step("unpacking %s", ref)
		return write(io.MultiWriter(w, a.meter()))
	})
}

// findImage returns an image's ID, unless that takes reading all of it, and what writes its archive.
func findImage(ctx context.Context, ref string) (id string, write func(io.Writer) error, err error) {
	var m *image.Image
	info, err := os.Stat(ref)
	_, noLayout := os.Stat(filepath.Join(ref, "index.json"))
	switch isPath := strings.HasPrefix(ref, "/") || strings.HasPrefix(ref, "."); {
	case err == nil && info.IsDir() && (isPath || noLayout == nil):
		m, err = image.OpenLayout(ref)
	case err == nil && !info.IsDir() && (isPath || strings.Contains(filepath.Base(ref), ".")):
		return findArchive(ctx, ref)
	case !isPath && filepath.Ext(ref) != ".tar":
		m, err = image.PullAsUser(ctx, ref)
	}
	if err != nil {
		return "", nil, err
	}
	return m.ID, m.WriteArchive, nil
}

func findArchive(ctx context.Context, path string) (id string, write func(io.Writer) error, err error) {
	file, err := os.Open(path)
	if err != nil {
		return "", nil, err
	}
	context.AfterFunc(ctx, func() { file.Close() })
	info, err := file.Stat()
	if err != nil {
		return "", nil, err
	}
	if !info.Mode().IsRegular() { // A pipe can be read once.
		return "", func(w io.Writer) error { _, err := io.Copy(w, file); return err }, nil
	}
	whole := func() *io.SectionReader { return io.NewSectionReader(file, 0, info.Size()) }
	if m, err := image.OpenArchive(whole()); err == nil {
		return m.ID, m.WriteArchive, nil
	}
	// It is compressed, or else the cluster says what is wrong with it.
	return "", func(w io.Writer) error { _, err := io.Copy(w, whole()); return err }, nil
}
