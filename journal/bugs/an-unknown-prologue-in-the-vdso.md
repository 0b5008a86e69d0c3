# A restore on another kernel failed inside `getrandom`

**Found by** `TestACutInsideTheVDSOFitsAPatchedKernel` and `TestRandomBytesThatARestoreInterruptsAreRandom`, which failed every time on one build of Linux 6.18.44.

**Cause.** That build's `__vdso_getrandom` keeps an argument in R9, and saves RBX by a `MOV` into its frame. `detour.Find` knew neither, so the stand-in's jump covered several instructions. A thread that was cut among them could not go on under another vDSO, and such a cut was tied to its kernel's build.

**Fix.** It knows both. R9 is free, as no function that is diverted has six arguments.

**Tests.** Those two, and three rows of `TestFind`.
