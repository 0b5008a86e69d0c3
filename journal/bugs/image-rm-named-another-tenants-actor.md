# image rm named another tenant's actor

**Found by.** A tester of 13a1cdef.

**How it showed.** A token of the default tenant tried to remove the image of a shared actor, and was told the name of another tenant's copy.

**Cause.** The refusal named any actor that had the image.

**Fix.** It names one of the caller's own if there is one. Otherwise a token learns only that there is a copy, and an admin gets the qualified name.

**Cost.** None.

**Test.** `TestTheRefusalToRemoveAnImageNamesNoOtherTenantsActor`.
