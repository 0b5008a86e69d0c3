package sdk

import "testing"

const pythonSecrets = `
import stet
from stet import Secret
rule = "api.example=A: ${python}"
Secret.set("python", "one", hosts=["api.example"])
s = Secret.set("python", "two")
print(s.version, *s.hosts, s in Secret.list())
def trusts(sandbox): return "stet-egress" in sandbox.commands.run("env").stdout
with stet.Sandbox.create(inject=[rule]) as a, a.fork(inject=[]) as b:
    print(trusts(a), trusts(b))
    b.update(inject=[rule])
    print(trusts(b), Secret.delete("python"), Secret.delete("python"))
    try:
        b.update(inject=[rule])
    except stet.SandboxException as error:
        print(error.code)
`

const nodeSecrets = `
import { Sandbox, Secret } from "stet";
const say = (...words) => console.log(...words.map((word) => ({ true: "True", false: "False" })[word] ?? word));
const inject = ["api.example=A: ${node}"];
await Secret.set("node", "one", { hosts: ["api.example"] });
const s = await Secret.set("node", "two");
say(s.version, ...s.hosts, (await Secret.list()).some((other) => other.name === "node"));
const trusts = async (sandbox) => (await sandbox.commands.run("env")).stdout.includes("stet-egress");
const a = await Sandbox.create({ inject }), b = await a.fork({ inject: [] });
say(await trusts(a), await trusts(b));
await b.update({ inject });
say(await trusts(b), await Secret.delete("node"), await Secret.delete("node"));
await b.update({ inject }).catch((error) => say(error.code));
await Promise.all([a.kill(), b.kill()]);
`

func testSecrets(t *testing.T, u *user) {
	for _, args := range [][]string{{"python3", "-c", pythonSecrets}, {"node", "--input-type=module", "-e", nodeSecrets}} {
		out, err := u.run(t.Context(), args...)
		if check(t, err); out != "2 api.example True\nTrue False\nTrue True False\nfailed_precondition\n" {
			t.Errorf("%s printed:\n%s", args[0], out)
		}
	}
}
