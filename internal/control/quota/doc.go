package quota

// The leader applies quotas by these rules:
//
//   - A tenant's stored bytes include what removed actors have left to its forks. They are measured at most 5 s ago, or 5 ms for each actor. With
//     over 16 actors, a running one counts with only its newest, oldest, named and forked generations.
//   - A label that an actor asks for by itself is refused with 403 beyond the quota, and granted after 3 s if no controller leads.
