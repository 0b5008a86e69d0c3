package manual

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAControllersPartsKeepApart(t *testing.T) {
	// Each of these may depend, even indirectly, only on those that it lists.
	parts := map[string][]string{
		"caller": nil, "peer": nil, "placement": nil, "request": nil,
		"revocation": {"request"},
		"proxy":      {"request"},
		"front":      {"caller", "peer", "proxy", "request"},
		"index":      {"caller", "placement", "request"},
		"leader":     {"caller", "index", "peer", "placement", "request", "revocation"},
		"service":    {"caller", "index", "leader", "peer", "placement", "request", "revocation"},
		"controller": {"caller", "front", "index", "leader", "peer", "placement", "proxy", "request", "revocation", "service"},
	}
	for name, allowed := range parts {
		for _, path := range goList(t, `{{join .Deps "\n"}}`, internal+"control/"+name) {
			used := strings.TrimPrefix(path, internal+"control/")
			if _, isPart := parts[used]; isPart && !slices.Contains(allowed, used) {
				t.Errorf("control/%s may not depend on control/%s", name, used)
			}
			if strings.HasPrefix(path, "go.etcd.io/etcd/") && name != "index" && !slices.Contains(allowed, "index") {
				t.Errorf("control/%s may not depend on %s", name, path)
			}
		}
	}
}

func TestOnlyTheLeaderHoldsTheSchedulerAndNothingEmbedsIt(t *testing.T) {
	files, err := filepath.Glob(root + "internal/control/*/*.go")
	if must(t, err); len(files) == 0 {
		t.Fatal("no source was found")
	}
	for _, path := range files {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		must(t, err)
		ast.Inspect(file, func(n ast.Node) bool {
			switch n := n.(type) {
			case *ast.SelectorExpr:
				if name := types.ExprString(n); (name == "placement.Scheduler" || name == "placement.New") && file.Name.Name != "leader" {
					t.Errorf("%s uses %s", path, name)
				}
			case *ast.StructType:
				for _, field := range n.Fields.List {
					name := strings.TrimPrefix(types.ExprString(field.Type), "*")
					if len(field.Names) == 0 && slices.Contains([]string{"Term", "leader.Term", "placement.Scheduler"}, name) {
						t.Errorf("%s embeds %s", path, name)
					}
				}
			}
			return true
		})
	}
}
