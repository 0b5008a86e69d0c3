# `down` with a typo saved nothing

Found by a model as tester. After a stray line in `cluster.key`, `stet down` failed to issue its own bundle, asked for no checkpoint, and killed the healthy cluster.

`Down` took every error for "some actors were not saved". It now stops the nodes only once the leader has said, for each actor, whether it was saved. After any other failure they stay up.

`TestDownStopsNothingIfItCannotHaveTheActorsSaved` fails without the fix.

Cost: a cluster that cannot start needs `--no-save` to be stopped.
