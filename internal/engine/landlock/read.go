package landlock

import (
	"math/bits"
	"slices"

	"github.com/stet-run/stet/internal/engine/kernel"
)

// A rawRuleset is a [Ruleset] with the kernel's addresses of inodes.
type rawRuleset struct {
	handled Rights
	rules   []rawRule
}

type rawRule struct {
	inode   uint64
	port    uint16
	allowed uint64
}

// domainStruct returns the name of a domain's structure, which older kernels have in common with a ruleset.
func domainStruct() string {
	if kernel.Has("landlock_domain", "hierarchy") {
		return "landlock_domain"
	}
	return "landlock_ruleset"
}

// readLayers reads those of a domain, or with n == 0 a ruleset as one.
func readLayers(r *kernel.Reader, s kernel.Struct, n int) []rawRuleset {
	const mostLayers = 16
	layers := make([]rawRuleset, min(max(n, 1), mostLayers))
	for i, at := 0, s.At("handled_masks|access_masks"); i < len(layers); i++ {
		layers[i].handled = Rights{r.Bits("access_masks", at, "fs"), r.Bits("access_masks", at, "net"), r.Bits("access_masks", at, "scope")}
		at += uint64(r.Struct("access_masks", at).Size())
	}
	var walk func(node uint64, ofPorts bool)
	walk = func(node uint64, ofPorts bool) {
		if node == 0 {
			return
		}
		rule := r.Struct("landlock_rule", r.Container("landlock_rule", "node", node))
		walk(rule.Number("node.rb_left"), ofPorts)
		for i, at := uint64(0), rule.At("layers"); i < rule.Number("num_layers"); i++ {
			layer := r.Struct("landlock_layer", at)
			at += uint64(layer.Size())
			// The kernel adds all that a layer does not handle to what its rules allow.
			l, allowed := &layers[min(max(int(layer.Number("level")), 1), len(layers))-1], layer.Number("access")
			if ofPorts {
				l.rules = append(l.rules, rawRule{port: bits.ReverseBytes16(uint16(rule.Number("key"))), allowed: allowed & l.handled.Network})
			} else if inode := r.Field("landlock_object", rule.Number("key"), "underobj"); inode != 0 {
				l.rules = append(l.rules, rawRule{inode: inode, allowed: allowed & l.handled.Files})
			}
		}
		walk(rule.Number("node.rb_right"), ofPorts)
	}
	walk(s.Number("rules.root_inode|root_inode"), false)
	walk(s.Number("rules.root_net_port|root_net_port"), true)
	for i := range layers {
		layers[i].rules = slices.DeleteFunc(layers[i].rules, func(rule rawRule) bool { return rule.allowed == 0 })
	}
	return layers
}

// A layout says where Landlock's parts are among what all security modules keep for credentials, and for an open file.
type layout struct{ domain, allowed uint64 }

func (l layout) domainOf(r *kernel.Reader, task uint64) uint64 {
	return r.Pointer(r.Field("cred", r.Field("task_struct", task, "cred"), "security") + l.domain)
}

func (l layout) deniedTo(r *kernel.Reader, file uint64) uint64 {
	return OfOpenFiles &^ r.Number(r.Field("file", file, "f_security")+l.allowed, 2)
}
