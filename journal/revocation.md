# Credentials of a node that has been removed

A fleet retires 2,000 workers a week, and each ran tenants' code. Its bundle could read every snapshot and join again, for ten years.

| Option | Verdict |
|---|---|
| Short-lived certificates | Reasoned only. The authority's key would have to be on the controllers, and a long outage of those would stop running actors. |
| Revoke by serial number | Reasoned only. The cluster does not know the bundles that were issued and never used, nor any user's. |
| **Revoke by name and date of issue** | Kept. The same name can be issued again. It compares the leader's clock with the operator's, over days rather than seconds. |
| Make the store ask for a certificate | Reasoned only. AWS tools have none, so the shared key would stay valid without one. |
| **Derive each worker's key from the store's** | Kept. The access key names the worker and the date, so the store keeps no list of keys. |

The lists lie in the store, as etcd may be emptied. Nodes poll them and forget nothing, so an outage of the store refuses nobody new, and controllers write back what a recovery has lost.

A store of the last release knows one key, and `issue` cannot ask it. So only a cluster whose access key has a new prefix gets workers' keys; a setting would have made the last release refuse `cluster.yaml`.
Not built: a change of the store's own key without a restart of all nodes, which would also shut out retired stores and controllers.
