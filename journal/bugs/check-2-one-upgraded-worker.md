# check-2: with one upgraded worker, some of its actors could go nowhere

**How it showed.** In a rolling upgrade from 3e6ac60, moves of one actor in twenty were refused with "lacks the features a release that reads format 4". Nothing was lost.

**Cause.** Some generations hold state that the older release would restore wrongly, so they are placed only on upgraded workers. That is meant. The manual did not say so, and the message was garbled.

**Fix.** The changelog and the manual say to upgrade two workers first, and the feature is named `stet_format_4`, like its predecessor. There is no test, as behaviour is unchanged.
