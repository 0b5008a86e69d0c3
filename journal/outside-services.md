# Other makers' S3 services

| Question | What we found | Choice |
|---|---|---|
| Which checksum? | A service that does not know `x-amz-checksum-*` ignores it in silence. MD5 is verified everywhere, but costs a worker about twenty times what CRC32C does. | MD5, and CRC32C once the store has shown itself to be ours. |
| Quotes in `If-Match`? | Ceph's POSIX driver compares a put's header with the bare tag, and unquotes only for reads and copies. Users of its gateway and of DigitalOcean Spaces report 412 for every quoted swap, and ceph/s3-tests strips the quotes. Ceph 16.2.15 gave us 412 with quotes, and 200 without. We ran no Amazon. | No quotes. SeaweedFS, MinIO and our store take that. |
| Versioning? | Each swap and each deleted pack stays as a version, secrets included. Deleting versions ourselves would double the requests. | Refuse the bucket, unless a rule expires old versions. |
| Are swaps atomic? | SeaweedFS 4.09 passes any sequence of calls, and lets two racers both win. | Race. |

The first race had eight writers, six times over on one key. It refused 4.09 in 20 of 20 probes, but never finished on 4.18, which is sound: there each further writer waits for a lock, and the worker would not have started.
Now two writers race on each of ten keys at once.
