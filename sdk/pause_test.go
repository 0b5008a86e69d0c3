package sdk

import "testing"

// These stand in for a leader that does not know how to stop a lifetime. Each prints the lifetime after a pause, and after the resumption.
const pythonOldLeader = `
import stet
class Old:
    lifetime = "300s"
    def call(self, method, request, *args, **options):
        self.lifetime = request.get("lifetime", self.lifetime)
        return {"actor": {"state": "suspended", "expires": "then", "spec": {"lifetime": self.lifetime}}}
old = Old()
stet.Sandbox("a", old, True).pause()
stet.Sandbox("a", old, True).pause()
print(float(old.lifetime[:-1]) > 1e9 and "kept")
stet.Sandbox("a", old, True).resume()
print(round(float(old.lifetime[:-1])))
`

const nodeOldLeader = `
import { Sandbox } from "stet";
let lifetime = "300s";
const connection = {
  async call(method, request) {
    lifetime = request.lifetime ?? lifetime;
    return { actor: { state: "suspended", expires: "then", spec: { lifetime } } };
  },
};
await new Sandbox("a", { connection }).pause();
await new Sandbox("a", { connection }).pause();
console.log(parseFloat(lifetime) > 1e9 && "kept");
await new Sandbox("a", { connection }).resume();
console.log(String(parseFloat(lifetime)));
`

func testAPauseUnderAnOldLeaderKeepsTheTimeout(t *testing.T, u *user) {
	for _, args := range [][]string{{"python3", "-c", pythonOldLeader}, {"node", "--input-type=module", "-e", nodeOldLeader}} {
		out, err := u.run(t.Context(), args...)
		if check(t, err); out != "kept\n300\n" {
			t.Errorf("%s printed:\n%s", args[0], out)
		}
	}
}
