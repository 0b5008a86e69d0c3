package e2b

import (
	"strings"

	"github.com/stet-run/stet/internal/cli/local/localtest"
)

func testSecretsAndRules(c *localtest.Cluster, u user) {
	rules := func(host, secret string) string {
		return `{"rules":{"` + host + `":[{"transform":{"headers":{"x-key":"Bearer ${e2b.secrets.` + secret + `}"}}}]}}`
	}
	shown := u.want("POST /secrets", `{"name":"Key","value":"sk-1"}`, 201, `"placeholder":"${e2b.secrets.key}"`)
	u.want("POST /secrets", `{"name":"key","value":"sk-2"}`, 409, "")
	u.want("POST /secrets", `{"name":"bound","value":"sk-3","metadata":{"hosts":"a.example, b.example"}}`, 201, "")
	u.want("POST /secrets/lacking", `{"value":"sk-4"}`, 404, "")
	shown += u.want("POST /secrets", `{"name":"cut","value":"sk-5`, 400, "")
	shown += u.want("POST /secrets/key", `{"value":"sk-6"}`, 200, `"currentVersion":2`)
	shown += u.want("GET /secrets?limit=1&nextToken=key", "", 200, `"name":"key"`)
	if strings.Contains(shown, "sk-") {
		u.t.Errorf("a value is shown: %s", shown)
	}

	u = u.create(`{"network":` + rules("api.example", "key") + `}`)
	u.want("GET /sandboxes/{id}", "", 200, rules("api.example", "key"))
	u.want("PUT /sandboxes/{id}/network", rules("b.example", "key"), 400, "not bound to b.example")
	u.want("PUT /sandboxes/{id}/network", rules("api.example", "bound"), 400, "not bound to api.example")
	u.want("PUT /sandboxes/{id}/network", rules("b.example", "bound"), 204, "")
	if got := c.Run("inspect", "keys/"+u.actor()); !strings.Contains(got, "b.example=x-key: Bearer ${bound}") {
		u.t.Errorf("the actor is %s", got)
	}
	u.want("PUT /sandboxes/{id}/network", "{}", 204, "")
	if got := u.want("GET /sandboxes/{id}", "", 200, ""); strings.Contains(got, "rules") {
		u.t.Errorf("the sandbox is still %s", got)
	}
	u.want("DELETE /secrets/key", "", 204, "")
	u.want("GET /secrets/key", "", 404, "")
}
