# sdk-4 and sdk-6: the packages gave a missing value a meaning

**Found by** an independent tester of the clients. The case of `setTimeout` was found by the fix's author.

**How it showed.** `rollback(None)` and `rollback(undefined)` went back to the oldest generation without a label. In TypeScript, a filter with an `undefined` value, or in a `Map`, listed all of a tenant's sandboxes, and `setTimeout(undefined)` lifted the timeout.

**Cause.** Whatever was no number was taken for a label, and a missing label equals a missing value. `JSON.stringify` leaves out `undefined` and a `Map`'s entries.

**Fix.** Each is refused with `invalid_argument`, as are options in a `Map`. Python's filter was refused by the controller already.

**Cost.** None.

**Tests.** The lists of refused calls in `sdk/testdata/check.py` and `check.mts`, which `TestPackagesAndTheirManuals` runs. Each language's fails without the fix.

**Attempt to break it,** by an independent tester. Both first cases passed. Fifteen odd generations, such as booleans, empty strings, fractions and `NaN`, were all refused. One find: a TypeScript filter that is a promise, as after a forgotten `await`, still listed every sandbox. That is now refused too, and the list in `check.mts` fails without it. A filter whose values are inherited getters is still read as empty, as `JSON.stringify` reads it.

**A second attempt,** by another independent tester. A filter or metadata with no property of its own is now refused unless it is a plain `{}`, which covers one of inherited getters alone. An instance with fields of its own is still read by those fields.
