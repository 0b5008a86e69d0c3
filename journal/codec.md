# The codec of frames

## Problem

Over half of a worker's processor time was zstd's encoder, and its decoder is on the path of every failover. The byte budget sets a hot actor's age, so a quicker codec must not send much more.

## Options

Frames of 256 KiB on one core of an AMD EPYC with AVX-512, the best of three passes over 32 MiB. Each cell is the stored share, then MB/s to encode and to decode. The clock was good to about a tenth.
The heaps are those of Python holding the syntax trees of its library, and of Node holding a map of 400,000 objects.

| | Typical agent | Hot agent | Python's heap | Node's heap | Go's sources | A binary |
|---|---|---|---|---|---|---|
| zstd, fastest (formats 1 and 2) | 26.8%, 340, 2,000 | 50.4%, 370, 5,600 | 13.3%, 470, 1,300 | 21.1%, 470, 1,800 | 27.6%, 260, 1,100 | 37.2%, 220, 1,200 |
| zstd, default | 28.3%, 160, 1,800 | 50.4%, 160, 6,700 | 12.9%, 500, 1,900 | 21.8%, 280, 2,200 | 26.3%, 170, 1,200 | 35.3%, 140, 1,200 |
| S2 | 53.0%, 1,400, 8,400 | 55.8%, 1,900, 8,400 | 23.2%, 840, 1,500 | 35.7%, 1,400, 2,800 | 38.2%, 530, 1,200 | 48.9%, 500, 1,100 |
| LZ4 | 54.5%, 1,700, 11,700 | 57.6%, 2,100, 11,300 | 23.9%, 940, 4,200 | 35.1%, 1,400, 5,600 | 38.6%, 600, 4,200 | 47.7%, 560, 4,300 |
| MinLZ 1 | 54.2%, 1,800, 8,100 | 55.8%, 2,100, 8,400 | 20.4%, 940, 1,900 | 30.8%, 1,200, 2,800 | 36.4%, 650, 1,700 | 46.7%, 560, 1,400 |
| MinLZ 4 | 27.0%, 2,100, 8,400 | 51.1%, 1,400, 6,700 | 15.3%, 1,100, 4,900 | 24.4%, 1,400, 5,700 | 32.9%, 940, 3,700 | 44.9%, 840, 3,400 |
| **MinLZ 5** | 27.7%, 1,400, 8,500 | 50.3%, 1,400, 11,300 | 14.8%, 930, 3,700 | 23.3%, 1,100, 4,800 | 28.5%, 500, 3,700 | 38.6%, 470, 2,600 |
| MinLZ 6 | 28.3%, 320, 6,700 | 52.6%, 440, 6,700 | 13.0%, 570, 4,200 | 22.8%, 420, 3,700 | 26.5%, 340, 3,700 | 35.3%, 300, 3,400 |

The libraries are klauspost/compress 1.21.0, pierrec/lz4 4.2.1 and minio/minlz 1.3.3. MinLZ's levels from 4 up add Huffman codes.

## Choice

Codecs without entropy coding double a typical agent's bytes. Level 4 is the quickest on our agents, but stores a fifth more than zstd of real files. Level 5 stores 0 to 11% more, and is two to four times as quick both ways.
In frames of 16 KiB it stores 1 to 25% more, and is 1.2 to 4.5 times as quick to encode.

Its block format is young, and a frame's checksum covers only the stored bytes. So the writer decodes and compares each frame, and stores it raw if they differ.

Images stay zstd: older workers read them, and they are compressed once. Records stay zstd too, so that an older node can read a manifest's version and say what it lacks.
