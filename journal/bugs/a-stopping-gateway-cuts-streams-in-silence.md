# A stopping gateway cut streams in silence

Found by a model as tester.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| At `stop-timeout`, curl with HTTP/1.0 exited 0 with 1.5 MB of 20. | The handler was stuck in a write, and `http.Server.Close` closes in good order. | The connections that are left are reset first. | `TestAStoppingGatewayResetsAClientThatIsBehind` |
| A client had 202 for 250 kB, and the slow actor was reset after 129 kB. | The gateway waited only until the worker had the bytes. | It waits until the actor has ended each line that carried a body. | `TestAStoppingGatewayWaitsForAnActorThatHasYetToReadAnUpload` |

By reading, an idle connection of HTTP/2 had the second flaw without any stop: after its close, a slow reader's window update would reset it. It is now half-closed first.

Cost: an actor that never closes such a line holds a stopping gateway until `stop-timeout`.
