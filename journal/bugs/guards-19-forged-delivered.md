# guards-19: `Stet-Delivered: no` could be false

**How it showed.** An actor that relayed another URL's refusal passed that header on, and its client repeated a request that had had its effect.

**Cause.** The gateway copied the header from actors' replies.

**Fix.** It is removed from each reply, interim reply and trailer of an actor. It costs nothing.

**Test.** `TestAnActorCannotRemoveOrForgeTheGatewaysHeaders` in `internal/control/gateway` fails on 3e6ac60. The case `forged-stet-delivered` passes.

**Attempt to break it.** A second look reran the case, and read the paths of interim replies, 101s and trailers, also those that the gateway writes itself. It found nothing.
