package wire

// GenerationHeader gives a worker the actor's newest generation as of the leader's request for a labelled checkpoint.
// The request may arrive long after its leader's term, and takes the label from no later generation.
const GenerationHeader = "Stet-Generation"
