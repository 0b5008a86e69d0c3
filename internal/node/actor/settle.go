package actor

import "context"

// Settle returns once the instance could outlive its worker, or ctx has ended. It hurries the load of its memory.
func (in *Instance) Settle(ctx context.Context) {
	_ = in.tree.Loaded(ctx) // A load that fails ends its instance.
}
