package sdk

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stet-run/stet/internal/control/recipe"
)

// Each of these packs the directory "files" by each of some numbered .dockerignore files, and writes the archive or the refusal beside that.
const (
	pythonPacker = `
import sys, stet
from pathlib import Path
from stet.templates import _pack
top = Path(sys.argv[1])
for i in range(int(sys.argv[2])):
    with open(top / f"{i}.packed", "w+b") as file:
        try:
            _pack(top / "files", (top / str(i)).read_bytes(), file)
        except stet.SandboxException as error:
            file.truncate(0), file.seek(0), file.write(f"refused: {error}".encode())
`
	nodePacker = `
import { readFileSync, writeFileSync } from "node:fs";
const { pack } = await import(new URL("context.js", import.meta.resolve("stet")));
const [, top, count] = process.argv;
for (let i = 0; i < count; i++) {
  const pieces = [];
  try {
    for await (const piece of pack(top + "/files", readFileSync(top + "/" + i))) pieces.push(piece);
  } catch (error) {
    pieces.push(Buffer.from("refused: " + error.message));
  }
  writeFileSync(top + "/" + i + ".packed", Buffer.concat(pieces));
}
`
)

func TestThePackagesSendJustWhatTheClusterWouldCopy(t *testing.T) {
	t.Parallel()
	check(t, install())
	top, u := t.TempDir(), &user{env: append(os.Environ(), "PYTHONPATH="+filepath.Join(home, "site"))}
	files := []string{".env", "Icon\r", "[x]", "a.pyc", "app/.env", "app/keys/id", "app/main", "apps", "logs/a/kept", "logs/kept", "logs/old", "é😀"}
	for _, name := range files {
		path := filepath.Join(top, "files", name)
		check(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, nil, 0o644)))
	}
	texts := []string{
		"\uFEFF.env\r\nlogs\r\n", ".env\rlogs\r", "\xff\xfe.\x00e\x00n\x00v\x00\n\x00", "\xfe\xff\x00.\x00e\x00n\x00v", "# caf\xe9\n.env", "logs\n!logs/kept\nlogs",
		".env\nobj\\Release", "#\r*.sw[a-P]", "\r\n!", "a[", "a\\", "[]", "[a-]", "caf\xe9",
	}
	patterns := strings.Fields("* ** .env **/.env **.env app app/ ./app/keys /app/* app** app/** */kept logs logs/kept logs/**/kept **/keys/* ?? *.py[cod] [^a-l]* \\[x\\] [[]x] ^a* ^apps é* x/../logs #logs")
	patterns = append(patterns, "Icon[\r]", " logs ")
	for random := rand.New(rand.NewPCG(1, 2)); len(texts) < 300; {
		var lines []string
		for range 1 + random.IntN(5) {
			lines = append(lines, strings.Repeat("!", random.IntN(3)/2)+patterns[random.IntN(len(patterns))])
		}
		texts = append(texts, strings.Join(lines, "\n"))
	}
	for i, text := range texts {
		check(t, os.WriteFile(filepath.Join(top, fmt.Sprint(i)), []byte(text), 0o644))
	}
	for _, args := range [][]string{{"python3", "-c", pythonPacker}, {"node", "--input-type=module", "-e", nodePacker}} {
		_, err := u.run(t.Context(), append(args, top, fmt.Sprint(len(texts)))...)
		check(t, err)
		for i, text := range texts {
			packed, err := os.ReadFile(filepath.Join(top, fmt.Sprint(i, ".packed")))
			check(t, err)
			if got, want := sentIn(t, packed), copiedOf(t, files, text); !slices.Equal(got, want) {
				t.Errorf("with %q, %s sends %q and not %q", text, args[0], got, want)
			}
		}
	}
}

var refusedLine = regexp.MustCompile(`line \d+ of the .dockerignore`)

// sentIn returns the files in an archive, or the line that a refusal names.
func sentIn(t *testing.T, packed []byte) (names []string) {
	if bytes.HasPrefix(packed, []byte("refused: ")) {
		return []string{string(refusedLine.Find(packed))}
	}
	for r := tar.NewReader(bytes.NewReader(packed)); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return names
		}
		if check(t, err); h.Typeflag != tar.TypeDir {
			names = append(names, h.Name)
		}
	}
}

// copiedOf returns the files that the cluster would let a build copy, or the line that it would refuse.
func copiedOf(t *testing.T, files []string, dockerignore string) []string {
	ignore, err := recipe.ParseIgnore([]byte(dockerignore))
	if err != nil {
		return []string{refusedLine.FindString(err.Error())}
	}
	return slices.DeleteFunc(slices.Clone(files), func(name string) bool {
		hidden, err := ignore.Hides(name)
		check(t, err)
		return hidden
	})
}
