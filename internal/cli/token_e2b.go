package cli

import (
	"context"
	"os"
	"slices"
	"strings"

	v1 "github.com/stet-run/stet/api/stet/v1"
	"github.com/stet-run/stet/client"
	"github.com/stet-run/stet/internal/control/e2b/address"
)

// addE2BEnv adds to the result of [clusterEnv] the variables that lead E2B's packages to the same cluster.
func addE2BEnv(ctx context.Context, c *client.Client, env map[string]string) error {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	pattern := ""
	if i := slices.IndexFunc(nodes, func(n *v1.Node) bool { return n.OriginPattern != "" }); i >= 0 {
		pattern = nodes[i].OriginPattern
	}
	env["E2B_DOMAIN"] = address.Domain(pattern)
	if strings.HasPrefix(pattern, "https:") {
		env["E2B_API_URL"], env["E2B_SANDBOX_URL"] = strings.Replace(pattern, "*", address.APILabel, 1), ""
		return nil
	}
	controller, _, _ := strings.Cut(env["STET_API_URL"], ",")
	env["E2B_API_URL"], env["E2B_SANDBOX_URL"] = controller+address.Path, controller+address.Path
	env["NODE_EXTRA_CA_CERTS"], env["SSL_CERT_FILE"] = env["STET_CA"], strings.TrimSuffix(env["STET_CA"], ".pem")+"-and-public.pem"
	own, err := os.ReadFile(env["STET_CA"])
	if err != nil {
		return err
	}
	// Python trusts only what that one file holds.
	return writeAuthorities(env["SSL_CERT_FILE"], append(own, publicAuthorities()...))
}

func publicAuthorities() []byte {
	for _, path := range []string{"/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"} {
		if data, err := os.ReadFile(path); err == nil {
			return data
		}
	}
	return nil
}
