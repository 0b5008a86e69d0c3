# E2B's protocol
