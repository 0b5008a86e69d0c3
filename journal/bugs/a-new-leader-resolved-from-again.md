# A new leader resolved FROM again

**Found by.** A tester of 13a1cdef.

**How it showed.** With `FROM app` and `-t app`, the leader died after the tag's swap, and the next applied every step a second time. With a private image as the base, the next leader got the registry's 401.

**Cause.** The record had only the request, without its password.

**Fix.** It has what each name was first found to stand for. A leader that inherits a build first looks whether the tag is already that build's.

**Cost.** One more swap of the record in a build whose `FROM` names a template, or an image that the controller pulls.

**Test.** `TestTheNextLeaderKeepsABuildsBaseAndALaterBuildsTag`, `TestABuildThatHasSwappedItsTagIsNotMadeAgain`.
