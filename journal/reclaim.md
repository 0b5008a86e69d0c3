# Three times the agents, by the kernel's reclaim

A waiting agent kept all its memory, though it touched a quarter. [The manual](../docs/density.md) has what was built.
