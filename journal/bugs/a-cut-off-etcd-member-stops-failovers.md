# One cut-off member of the user's etcd stopped all failovers

Found by a model as tester. One of three members lost its peers and still answered clients. No controller led, and a dead host's actor was still down after 78 s.

The client deals calls to all endpoints in turn, so each third one waited out its 5 s, and loading the index takes eight. Every call now requires a member with a leader, and goes to the next if it is refused; so does the watch of the leader's key.
A connection to a member that is frozen is now given up after 15 s and not 30; that was not measured.

Test: `TestFailoversOutlastAMemberOfEtcdThatIsCutOff`.
