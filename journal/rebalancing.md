# Moving actors that grow or turn hot

## Problem

Four actors grew to 812 MiB on a worker with 400 MiB, beside two empty workers, and nothing moved. Hot actors were spread only when something else moved them.

## Choice

Evening out the load would move actors all day for no one's gain. So only a worker under strain gives one up, and four rules keep it from coming back:

- Relief begins below 4% free and the target must keep 7%, so a move never puts its target under strain.
- A hot actor goes only to a worker with two fewer. The sum of the squares falls with each move, so the moves end.
- Heat must last a minute, which most builds do not.
- An actor is moved once in 10 minutes. That also spaces the attempts on one that cannot be saved.

The smallest actor that suffices goes, as a move costs its size. Moving the one that has grown would be fairer, and mostly dearer.

The simulator showed one fault: after a lost zone every survivor is full, and workers that joined were used for their relief while actors were still pending. Those now come first.

[A worker whose cuts are late](scattering.md#a-worker-that-cannot-keep-its-cuts-young) has since been added.

## Figures

Simulated: 20 workers, 1,400 actors, 85% to 90% full, and every 2 s one actor quadruples while another shrinks. In 30 minutes 28 actors were moved, and no worker was ever over its memory by more than one such step.

A search costs a visit to every worker. One that finds nothing is repeated only after 10 s, and tries a further actor only if that is half the size.

Not built: suspending an actor when nothing fits. It would stop a running actor for a harm that may not come; `stet node ls` says that the worker is short of memory.

On a local cluster, six real hot actors were started on one worker. Two had moved after 75 s, and none moved in the next three minutes.
