package sdk

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	oci "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"github.com/stet-run/stet/internal/host/image/imagetest"
)

const pythonTemplate = `
import sys, stet
from stet import Template
log = []
t = Template.build("python:v1", sys.argv[1], args={"BASE": sys.argv[2]}, no_cache=True, on_log=log.append)
with stet.Sandbox.create(t.reference) as s:
    print("built" in log, s.commands.run(["find", "/c", "-mindepth", "1"]).stdout.count("\n"))
    print(s.commands.run(["sh", "-c", "cd /c; cat link */kept; ./run"]).stdout.strip())
try:
    Template.build("python:v1", sys.argv[1])
except stet.SandboxException as error:
    print(error.code)
print("python:v1" in [t.reference for t in Template.list()], Template.delete("python"), Template.exists("python:v1"), Template.delete("python"))
`

const nodeTemplate = `
import { Sandbox, Template } from "stet";
const say = (...words) => console.log(...words.map((word) => ({ true: "True", false: "False" })[word] ?? word));
const [, directory, BASE] = process.argv, log = [];
const t = await Template.build("node:v1", directory, { args: { BASE }, noCache: true, onLog: (line) => log.push(line) });
const s = await Sandbox.create(t.reference);
say(log.includes("built"), (await s.commands.run(["find", "/c", "-mindepth", "1"])).stdout.split("\n").length - 1);
say((await s.commands.run(["sh", "-c", "cd /c; cat link */kept; ./run"])).stdout.trim());
await s.kill();
await Template.build("node:v1", directory).catch((error) => say(error.code));
say((await Template.list()).some((t) => t.reference === "node:v1"), await Template.delete("node"), await Template.exists("node:v1"), await Template.delete("node"));
`

func testTemplates(t *testing.T, u *user) {
	image, err := u.tenant.Client().ImportImage(t.Context(), "tools", func(w io.Writer) error {
		return tarball.Write(name.MustParseReference("tools"), imagetest.New(t, oci.Config{}, imagetest.Programs(t, "sh", "cat", "find")), w)
	})
	check(t, err)
	dir, long := t.TempDir(), strings.Repeat("é", 120)
	for name, content := range map[string]string{
		"Dockerfile": "ARG BASE\nFROM $BASE\nCOPY . /c\nRUN echo built\n", ".dockerignore": "\uFEFFlogs\r\n!logs/kept\r\n**/*.tmp\r\n/Dockerfile\r\n.docker*\r\n",
		"logs/old": "", "logs/kept": "kept ", "logs/a.tmp": "", "run": "#!/bin/sh\necho ran", long: "long ",
	} {
		check(t, errors.Join(os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755), os.WriteFile(filepath.Join(dir, name), []byte(content), 0o755)))
	}
	check(t, os.Symlink(long, filepath.Join(dir, "link")))
	for _, args := range [][]string{{"python3", "-c", pythonTemplate}, {"node", "--input-type=module", "-e", nodeTemplate}} {
		out, err := u.run(t.Context(), append(args, dir, image.Id)...)
		if check(t, err); out != "True 5\nlong kept ran\ninvalid_argument\nTrue True False False\n" {
			t.Errorf("%s printed:\n%s", args[0], out)
		}
	}
}
