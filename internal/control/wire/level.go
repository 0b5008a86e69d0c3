package wire

// Level is what workers and leaders of version 4 must hear of each other in a renewal, or they take each other for older ones.
const Level = 3
