# `issue` dropped settings in silence

Found by two models as testers. With `on-stop: drain` in `cluster.yaml`, a worker did not drain at SIGTERM, and its actor lost work. `stop-timeout`, `health-listen`, `zone`, `reserve` and `s3-size` vanished too, and a local cluster overwrote `hide`.

`Cluster.Issue` copied a list written by hand, which later settings had missed. It now copies by the tags that also make each role's flags, so a new setting cannot be missed. A node's own directory and addresses are refused by name.

`TestASharedSettingIsCopiedOrRefused` fails without the fix.

Not done: a bundle that is issued again still loses what was added to the old one by hand, as the manual says. Keeping all that the new one lacks would also keep an `allow` that the operator has just taken out of `cluster.yaml`. That needs a record of which keys were copied.
