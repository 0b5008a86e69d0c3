package sdk

import "testing"

// Each second export follows a rollback, on a connection that has been idle since before it.
const pythonExport = `
import os, subprocess, sys, time, stet
path = sys.argv[1] + "/a.stet"
with stet.Sandbox.create(envs={"KEY": "kept"}) as s:
    s.commands.run("head -c 8000000 /dev/urandom >large; sha256sum large >sum")
    print(s.checkpoint("first") == s.export(path, "first"), oct(os.stat(path).st_mode))
    subprocess.run([sys.executable, "-c", f"import stet; stet.Sandbox.connect({s.sandbox_id!r}).rollback('first')"], check=True)
    time.sleep(0.3)
    s.export(path)
with stet.Sandbox.import_(path) as copy:
    print(copy.commands.run("sha256sum -c sum && echo $KEY").stdout.strip())
with open(path, "r+b") as f:
    f.seek(2000000)
    f.write(b"damage")
for call in lambda: stet.Sandbox.import_(path), lambda: s.export(path + "2"):
    try:
        call()
    except stet.SandboxException as error:
        print(error.code)
print(*os.listdir(sys.argv[1]))
`

const nodeExport = `
import fs from "node:fs";
import { Sandbox } from "stet";
const path = process.argv[1] + "/a.stet";
const s = await Sandbox.create({ envs: { KEY: "kept" } });
await s.commands.run("head -c 8000000 /dev/urandom >large; sha256sum large >sum");
const same = (await s.checkpoint("first")) === (await s.export(path, { generation: "first" }));
console.log(same && "True", "0o" + fs.statSync(path).mode.toString(8));
await (await Sandbox.connect(s.sandboxId)).rollback("first");
await new Promise((resolve) => setTimeout(resolve, 300));
await s.export(path);
await s.kill();
const copy = await Sandbox.import(path);
console.log((await copy.commands.run("sha256sum -c sum && echo $KEY")).stdout.trim());
await copy.kill();
fs.writeSync(fs.openSync(path, "r+"), "damage", 2000000);
await Sandbox.import(path).catch((error) => console.log(error.code));
await s.export(path + "2").catch((error) => console.log(error.code));
console.log(...fs.readdirSync(process.argv[1]));
`

func testExports(t *testing.T, u *user) {
	for _, args := range [][]string{{"python3", "-c", pythonExport}, {"node", "--input-type=module", "-e", nodeExport}} {
		out, err := u.run(t.Context(), append(args, t.TempDir())...)
		if check(t, err); out != "True 0o100600\nlarge: OK\nkept\ninvalid_argument\nnot_found\na.stet\n" {
			t.Errorf("%s printed:\n%s", args[0], out)
		}
	}
}
