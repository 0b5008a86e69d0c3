# `inspect` showed generation 0 when it did not know

**How it showed.** With the worker hung and the store down, it printed generation 0, an age of 0 and no loss.

**Cause.** The API had no way to say that a figure is unknown.

**Fix.** `Actor.generation_unknown`. The command line prints null or `unknown`, the packages give `None` or `undefined`, and `restored_from` is null while the worker does not answer. The checker records no figures from such an answer, and the judge's excuse `blind` is gone: its case of a silent `inspect` now must be caught.

**Cost.** Scripts must expect null. A client of 3e6ac60 ignores the field, and still shows 0.

**Test.** `TestInspectSaysWhenItDoesNotKnowTheGeneration` fails if the field is not set, and `TestWhatIsNotKnownIsNotShownAsZero` covers the command line. The case fails on 3e6ac60 and passes now.

**Attempt to break it.** A second look read every way in which an actor is described, and checked the judge's changed rule, which is stricter. It found nothing. The case passes. Its tests passed five times on two cores beside busy loops.
